#pragma once

#include <chrono>
#include <set>
#include <string>

#include "core/config.hpp"
#include "net/tls/openssl.hpp"

// Certificates and keys are passed around in PEM. All functions throw Failure.
namespace farsolve::net::tls {

// A cluster's own certificate authority. It signs nothing but the cluster's nodes, so whoever holds a
// certificate of it is a node.
class Authority {
 public:
  Authority();  // a new one
  Authority(const std::string& certificate, const std::string& key);

  std::string certificate() const { return to_pem(certificate_.get()); }
  std::string key() const { return to_pem(key_.get()); }

  // A new key for a node that is reached at `hosts`, which are names or IP addresses.
  Credentials issue(const std::string& node, const std::set<std::string>& hosts,
                    std::chrono::days life) const;

 private:
  Owned<EVP_PKEY> key_;
  Owned<X509> certificate_;
};

std::chrono::sys_seconds expiry_of(const std::string& certificate);

}  // namespace farsolve::net::tls
