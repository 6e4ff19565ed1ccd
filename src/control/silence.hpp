#pragma once

#include <algorithm>

#include "control/key_value.hpp"
#include "core/units.hpp"

namespace farsolve::control {

// The rhythm of heartbeats, from the failure timeout.
struct Pace {
  explicit Pace(Seconds failure_timeout)
      : beat(std::min(Seconds(1), failure_timeout / 3.5)),
        depose_after(failure_timeout),
        unwatched_after(3 * beat),
        down_after(failure_timeout + beat / 2) {}

  Seconds beat;             // the coordinator's is half of it
  Seconds depose_after;     // of the coordinator's silence
  Seconds unwatched_after;  // without a hail: longer than a pause, and soon enough not to be marked down
  Seconds down_after;       // of any worker's silence
};

// How long a key has been seen not to change, on the observer's own clock. A gap between two looks counts
// for little more than one beat: it means that the observer was paused or that etcd was electing, and
// then the key's writer may not have had its chance.
class Silence {
 public:
  void observe(Revision revision, Instant at, const Pace& pace) {
    length_ =
        revision == revision_ ? length_ + std::min<Seconds>(at - last_look_, 1.25 * pace.beat) : Seconds(0);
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
