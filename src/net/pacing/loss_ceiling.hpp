#pragma once

#include <cmath>

#include "core/units.hpp"

namespace farsolve::net::pacing {

// Bounds a window whose router drops packets before the delay shows that it is too large. BBR does not slow
// down for those, and a hundred connections then send nearly every byte twice. Losses without a queue are
// left to TCP, unless they are a flood. See journal/4101.
class LossCeiling {
 public:
  double bytes() const { return bytes_; }

  void note_sent(Bytes sent, Bytes again) { sent_ += sent, again_ += again; }
  void note_delivered(Bytes in_flight, Seconds round_trip);
  // After a few round trips. `distance` is that of the empty link.
  void end_round(Seconds distance);

 private:
  double bytes_ = HUGE_VAL;
  bool has_just_fallen_ = false;
  // Since it last judged.
  Bytes sent_ = 0, again_ = 0, most_in_flight_ = 0;
  Seconds round_trips_{};
  Index samples_ = 0;
};

}  // namespace farsolve::net::pacing
