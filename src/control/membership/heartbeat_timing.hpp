#pragma once

#include <algorithm>

#include "core/units.hpp"

namespace farsolve::control {

// The rhythm of heartbeats, from the failure timeout.
struct HeartbeatTiming {
  explicit HeartbeatTiming(Seconds failure_timeout)
      : beat(std::min(Seconds(1), failure_timeout / 3.5)),
        depose_after(failure_timeout),
        unwatched_after(3 * beat),
        down_after(failure_timeout + beat / 2) {}

  Seconds beat;             // the coordinator's is half of it
  Seconds depose_after;     // of the coordinator's silence
  Seconds unwatched_after;  // without a ping: longer than a pause, and soon enough not to be marked down
  Seconds down_after;       // of any worker's silence
};

}  // namespace farsolve::control
