#include "net/pacing/distance.hpp"

#include <cmath>
#include <utility>

namespace farsolve::net::pacing {
namespace {

constexpr double kAlike = 0.95;  // of two round trips

Seconds wall_time(Instant now) { return now.time_since_epoch() + Distance::wall_clock_lead(); }

}  // namespace

Seconds (*Distance::wall_clock_lead)() = [] {
  return Seconds(std::chrono::system_clock::now().time_since_epoch()) -
         Seconds(std::chrono::steady_clock::now().time_since_epoch());
};

bool Distance::note_at_most(Seconds round_trip) {
  shortest_ = std::min(shortest_.value_or(round_trip), round_trip);
  const bool was_too_long = round_trip < kAlike * believed();
  believed_ = std::min(believed_.value_or(round_trip), round_trip);
  return was_too_long;
}

void Distance::advance(Instant now, bool has_held_back) {
  const auto period = Index(wall_time(now) / kPeriod);
  const Index before = std::exchange(period_, period);
  if (period == before) return;
  shortest_before_ = period == before + 1 ? shortest_.value_or(Seconds(0)) : Seconds(0);
  if (has_held_back && shortest_before_ > kAlike * longest_) believed_ = shortest_before_;
  shortest_.reset(), longest_ = {};
}

Seconds Distance::time_in_period(Instant now) {
  return Seconds(std::fmod(wall_time(now).count(), kPeriod.count()));
}

}  // namespace farsolve::net::pacing
