#pragma once

#include <functional>
#include <memory>
#include <string>

#include "core/config.hpp"
#include "core/error.hpp"
#include "core/runtime/runtime.hpp"
#include "core/units.hpp"

namespace farsolve::control {

struct EtcdCall {
  Address to;
  std::string method;
  std::string request;
  Seconds timeout;
  bool needs_leader = false;  // so that a voter that is cut off refuses at once
};

// Carries single calls to single voters.
class EtcdTransport {
 public:
  // Runs once, on the loop, outside any fiber. The error is invalid if no voter would accept the request.
  using Done = std::function<void(Result<std::string> reply)>;

  virtual ~EtcdTransport() = default;
  virtual void start(const EtcdCall& call, Done done) = 0;
};

// gRPC, with one connection to each voter and one thread for all. Destroy it before the runtime.
std::unique_ptr<EtcdTransport> make_grpc_transport(Runtime& runtime, const Credentials& own);

inline constexpr char kTxnMethod[] = "/etcdserverpb.KV/Txn";
inline constexpr char kStatusMethod[] = "/etcdserverpb.Maintenance/Status";

}  // namespace farsolve::control
