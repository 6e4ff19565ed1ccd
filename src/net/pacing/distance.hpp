#pragma once

#include <algorithm>
#include <optional>

#include "core/units.hpp"

namespace farsolve::net::pacing {

// The round trip of the empty link, as far as one sender can tell. One that joins a busy link takes its queue
// for distance, and a route that gets longer looks like a queue. To tell them apart, all who are in doubt
// hold back at the same moments of the wall clock: a queue then shrinks, and a distance stays. Skewed clocks
// cost only fairness.
class Distance {
 public:
  static constexpr Seconds kPeriod{5};
  // How far the wall clock is ahead of the one that Instants are read from. Tests replace it.
  static Seconds (*wall_clock_lead)();

  Seconds believed() const { return believed_.value_or(Seconds(0)); }
  void forget() { believed_.reset(); }
  // Returns whether that shows the belief to have been far too long.
  bool note_at_most(Seconds round_trip);
  void note_at_least(Seconds round_trip) { longest_ = std::max(longest_, round_trip); }

  // In the last period, or zero.
  Seconds shortest_of_late() const { return shortest_before_; }
  // Call it often. If the sender `has_held_back` in a period, and no round trip has changed, it believes
  // them.
  void advance(Instant now, bool has_held_back);
  static Seconds time_in_period(Instant now);

 private:
  std::optional<Seconds> believed_;
  Index period_ = 0;
  std::optional<Seconds> shortest_;  // in this period
  Seconds longest_{}, shortest_before_{};
};

}  // namespace farsolve::net::pacing
