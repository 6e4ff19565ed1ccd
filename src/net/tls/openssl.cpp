#include "net/tls/openssl.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "core/error.hpp"

namespace farsolve::net::tls {
namespace {

Owned<BIO> source(const std::string& text) { return Owned<BIO>(BIO_new_mem_buf(text.data(), text.size())); }

std::string written_by(const auto& write) {
  const Owned<BIO> sink(BIO_new(BIO_s_mem()));
  check(write(sink.get()) == 1, "write PEM");
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(sink.get(), &text);
  return {text, size};
}

}  // namespace

void check(bool succeeded, std::string_view what) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  throw Failure(error(Code::invalid, "cannot {}: {}", what, reason ? reason : "OpenSSL gives no reason"));
}

Owned<X509> parse_certificate(const std::string& pem) {
  Owned<X509> certificate(PEM_read_bio_X509(source(pem).get(), nullptr, nullptr, nullptr));
  check(bool(certificate), "read a certificate in PEM");
  return certificate;
}

Owned<EVP_PKEY> parse_key(const std::string& pem) {
  char no_password[] = "";  // or OpenSSL would ask at the terminal
  Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(source(pem).get(), nullptr, nullptr, no_password));
  check(bool(key), "read a private key in PEM");
  return key;
}

std::string to_pem(X509* certificate) {
  return written_by([&](BIO* sink) { return PEM_write_bio_X509(sink, certificate); });
}

std::string to_pem(EVP_PKEY* key) {
  return written_by(
      [&](BIO* sink) { return PEM_write_bio_PrivateKey(sink, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

std::string ip_address_in(const std::string& host) {
  const std::string bare = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
  in6_addr unused;
  const bool numeric =
      inet_pton(AF_INET, bare.c_str(), &unused) == 1 || inet_pton(AF_INET6, bare.c_str(), &unused) == 1;
  return numeric ? bare : "";
}

}  // namespace farsolve::net::tls
