#pragma once

#include <algorithm>

#include "control/etcd/key_value.hpp"
#include "control/membership/heartbeat_timing.hpp"

namespace farsolve::control {

// How long a key has been seen not to change, on the observer's own clock. A gap between two looks counts
// for little more than one beat: it means that the observer was paused or that etcd was electing, and
// then the key's writer may not have had its chance.
class Silence {
 public:
  void observe(Revision revision, Instant at, const HeartbeatTiming& timing) {
    length_ =
        revision == revision_ ? length_ + std::min<Seconds>(at - last_look_, 1.25 * timing.beat) : Seconds(0);
    revision_ = revision;
    last_look_ = at;
  }

  Seconds length() const { return length_; }
  Revision revision() const { return revision_; }

 private:
  Revision revision_ = -1;
  Instant last_look_;
  Seconds length_{0};
};

}  // namespace farsolve::control
