#include "bench/net/rivals.hpp"

#include <openssl/pem.h>

#include "core/digest.hpp"
#include "core/error.hpp"

namespace farsolve::rivals {
namespace {

std::string as_text(const std::function<void(BIO*)>& write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), BIO_free);
  write(memory.get());
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

Identity make_identity() {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -60);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 86400);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("localhost"),
                             -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  X509_set_pubkey(certificate.get(), key.get());
  require(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0, "OpenSSL signs a certificate");
  return {as_text([&](BIO* out) { PEM_write_bio_X509(out, certificate.get()); }), as_text([&](BIO* out) {
            PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

const Identity& identity() {
  static const Identity made = make_identity();
  return made;
}

std::string head_of(const Address& from, const Packet& packet) {
  const Prefix prefix{std::ssize(from), std::ssize(packet.header), packet.payload.size(),
                      checksum(packet.payload.view(), checksum(packet.header))};
  return std::string(reinterpret_cast<const char*>(&prefix), sizeof prefix) + from + packet.header;
}

void deliver(const Network::Receiver& receiver, const Prefix& prefix, const std::string& names,
             Buffer payload) {
  Packet packet{names.substr(prefix.from_size), std::move(payload)};
  require(checksum(packet.payload.view(), checksum(packet.header)) == prefix.checksum, "a packet is intact");
  if (receiver.on_packet) receiver.on_packet(names.substr(0, prefix.from_size), std::move(packet));
}

}  // namespace farsolve::rivals
