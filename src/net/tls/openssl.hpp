#pragma once

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <string>

// What this layer's files share in their dealings with OpenSSL.
namespace farsolve::net::tls {

struct Free {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};
template <class Object>
using Owned = std::unique_ptr<Object, Free>;

// Unless `succeeded`, throws the Failure "cannot <what>" with OpenSSL's reason.
void check(bool succeeded, std::string_view what);

// These throw Failure.
Owned<X509> parse_certificate(const std::string& pem);
Owned<EVP_PKEY> parse_key(const std::string& pem);
std::string to_pem(X509* certificate);
std::string to_pem(EVP_PKEY* key);

// The address that `host` spells, without IPv6's brackets, or nothing if it is a name.
std::string ip_address_in(const std::string& host);

}  // namespace farsolve::net::tls
