#pragma once

#include "control/membership/membership.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::node {

// A crashed process resets its connections and refuses new ones, which says in a fraction of a second what
// its missing heartbeats would say in several. A mistake costs one takeover, since epochs are fenced.
// A broken link can refuse too, and its two ends would depose each other for ever. So a worker reports no
// second crash until the first is borne out: the accused is listed as down, or answers again.
class CoordinatorMonitor {
 public:
  CoordinatorMonitor(Runtime& runtime, Rpc& rpc, control::Membership& members);

 private:
  bool refuses_connections(const Address& address);
  bool answers(const Address& address);
  bool is_listed_live(const std::string& name) const;

  Rpc& rpc_;
  control::Membership& members_;
  Scope scope_;
  Rpc::Registration losses_;
};

}  // namespace farsolve::node
