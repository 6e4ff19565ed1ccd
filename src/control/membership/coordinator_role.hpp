#pragma once

#include <string>

#include "control/etcd/key_value.hpp"
#include "control/membership/silence.hpp"

namespace farsolve::control {

// One worker's side of the coordinator's role. The role is a key that names a worker, and that worker's
// heartbeat keeps it. Who holds it matters only for progress: epochs keep two coordinators apart.
class CoordinatorRole {
 public:
  CoordinatorRole(KeyValue& etcd, std::string self, HeartbeatTiming timing)
      : etcd_(etcd), self_(std::move(self)), timing_(timing) {}

  const std::string& holder() const { return role_.value; }
  bool mine() const { return holder() == self_; }
  // It is this worker's only because an earlier process of it died in the role.
  bool inherited() const { return mine() && !sought_; }
  // How long the role has been vacant, or its holder silent.
  Seconds neglect() const { return silence_.length(); }

  // The entries at kCoordinatorKey and at the heartbeat of the holder as known before, read together.
  void observe(const Entry& role, const Entry& holders_beat);
  // Takes the role if it is vacant or its holder is silent or is `crashed`, or gives it up. Returns the
  // revision at which it tried, or 0. Throws Failure.
  Revision act(bool wanted, const std::string& crashed = {});
  // Takes it from a holder that is heard, but reaches too few sites. Returns and throws likewise.
  Revision take_from_cut_off_holder();

 private:
  Revision change(Transaction transaction);

  KeyValue& etcd_;
  std::string self_;
  HeartbeatTiming timing_;
  Entry role_;
  Silence silence_;
  bool sought_ = false;
};

}  // namespace farsolve::control
