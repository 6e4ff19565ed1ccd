#pragma once

#include <memory>
#include <string>

#include "core/config.hpp"

struct ossl_lib_ctx_st;
struct ssl_ctx_st;

namespace farsolve::net::tls {

// How one kind of connection is secured: what this end shows, and whom it believes. Copies share it, on any
// thread. Empty credentials give a context that leaves connections in the clear. The makers throw Failure.
class Context {
 public:
  Context() = default;

  // Both ends must be nodes of the cluster.
  static Context between_nodes(const Credentials& own);
  // The same at a voter's ports for etcd, where gRPC and other voters' etcd call.
  static Context for_etcd(const Credentials& own);
  // A worker shows that it is one. Its clients show tokens instead.
  static Context for_api(const Credentials& own);
  static Context for_client(const std::string& ca);

  explicit operator bool() const { return bool(handle_); }
  ssl_ctx_st* handle() const { return handle_.get(); }

 private:
  static Context trusting(const std::string& ca, ossl_lib_ctx_st* library);
  static Context mutual(const Credentials& own, ossl_lib_ctx_st* library);

  std::shared_ptr<ssl_ctx_st> handle_;
};

}  // namespace farsolve::net::tls
