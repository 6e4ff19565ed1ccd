#pragma once

#include <optional>

#include "control/membership/heartbeat_timing.hpp"
#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::control {

// Tells a worker that has moved to another address from a second one with the same name. The one that is
// listed keeps the name for as long as it is there.
class NameGuard {
 public:
  NameGuard(Rpc& rpc, const Member& self, HeartbeatTiming timing);

  // Why this worker must stay out, as of the latest review.
  const std::optional<Error>& objection() const { return objection_; }
  // Given the registry's entry under this worker's name, if there is one. Waits in a fiber if that has
  // another address.
  void review(const Member* listed);

 private:
  bool has_namesake_at(const Address& address);

  Rpc& rpc_;
  const std::string name_;
  const Address address_;
  const HeartbeatTiming timing_;
  bool was_listed_ = false;                  // with this address, at the latest review
  std::optional<Instant> namesake_seen_at_;  // live
  std::optional<Error> objection_;
  Address reported_;  // the last namesake that asked
  Rpc::Registration service_;
};

}  // namespace farsolve::control
