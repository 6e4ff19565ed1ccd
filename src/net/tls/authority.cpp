#include "net/tls/authority.hpp"

#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <vector>

namespace farsolve::net::tls {
namespace {

using std::chrono::days;

constexpr days kAuthorityLife{20 * 365};
constexpr days kBackdated{7};  // for machines whose clocks are behind

// Browsers accept no Ed25519, and P-256 verifies faster.
Owned<EVP_PKEY> new_key() {
  Owned<EVP_PKEY> key(EVP_EC_gen("P-256"));
  check(bool(key), "make a key");
  return key;
}

std::uint64_t random_number() {
  std::uint64_t number = 0;
  check(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1, "draw a random number");
  return number;
}

Owned<X509> draft(const std::string& name, EVP_PKEY* key, days life) {
  Owned<X509> certificate(X509_new());
  X509* const fields = certificate.get();
  check(fields && X509_set_version(fields, X509_VERSION_3) &&
            ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), random_number()) &&
            X509_time_adj_ex(X509_getm_notBefore(fields), -kBackdated.count(), 0, nullptr) &&
            X509_time_adj_ex(X509_getm_notAfter(fields), life.count(), 0, nullptr) &&
            X509_NAME_add_entry_by_txt(X509_get_subject_name(fields), "CN", MBSTRING_UTF8,
                                       reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) &&
            X509_set_pubkey(fields, key),
        "make a certificate");
  return certificate;
}

using Extensions = std::vector<std::pair<int, std::string>>;

void sign(X509* certificate, const Extensions& extensions, X509* issuer, EVP_PKEY* issuer_key) {
  check(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)), "name a certificate's issuer");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    check(extension && X509_add_ext(certificate, extension.get(), -1), "certify " + value);
  }
  check(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign a certificate");
}

std::string alternative_names(const std::set<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    const std::string address = ip_address_in(host);
    names.push_back(address.empty() ? "DNS:" + host : "IP:" + address);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

}  // namespace

// Its name is its own, so that a browser can trust two clusters at once.
Authority::Authority()
    : key_(new_key()),
      certificate_(
          draft(fmt::format("farsolve cluster {:016x}", random_number()), key_.get(), kAuthorityLife)) {
  sign(certificate_.get(),
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"},
        {NID_subject_key_identifier, "hash"}},
       certificate_.get(), key_.get());
}

Authority::Authority(const std::string& certificate, const std::string& key)
    : key_(parse_key(key)), certificate_(parse_certificate(certificate)) {
  check(X509_check_private_key(certificate_.get(), key_.get()), "use this key for the authority");
}

Credentials Authority::issue(const std::string& node, const std::set<std::string>& hosts, days life) const {
  const Owned<EVP_PKEY> key = new_key();
  const Owned<X509> issued = draft(node, key.get(), life);
  sign(issued.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, alternative_names(hosts)}},
       certificate_.get(), key_.get());
  return {.ca = certificate(), .certificate = to_pem(issued.get()), .key = to_pem(key.get())};
}

std::chrono::sys_seconds expiry_of(const std::string& certificate) {
  std::tm end{};
  check(ASN1_TIME_to_tm(X509_get0_notAfter(parse_certificate(certificate).get()), &end), "read a date");
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&end)));
}

}  // namespace farsolve::net::tls
