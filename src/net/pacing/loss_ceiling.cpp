#include "net/pacing/loss_ceiling.hpp"

#include <algorithm>
#include <utility>

namespace farsolve::net::pacing {
namespace {

constexpr Bytes kEnoughToJudge = 512 * kKiB;
constexpr double kTolerable = 0.02, kFlood = 0.12;  // of the bytes
// A longer round trip than this has a queue in it.
constexpr double kStretch = 1.15;
constexpr Seconds kJitter{0.004};
constexpr double kFall = 0.8, kRise = 1.02;
// The step lets the windows on one line converge. A smaller window is left to the rule for slow links.
constexpr double kStep = 8 * kKiB, kLeast = 96 * kKiB;

}  // namespace

void LossCeiling::note_delivered(Bytes in_flight, Seconds round_trip) {
  most_in_flight_ = std::max(most_in_flight_, in_flight);
  round_trips_ += round_trip, ++samples_;
}

void LossCeiling::end_round(Seconds distance) {
  bytes_ = kRise * bytes_ + kStep;
  if (sent_ < kEnoughToJudge || samples_ == 0) return;
  const double lost = double(std::exchange(again_, 0)) / double(std::exchange(sent_, 0));
  const Seconds round_trip = std::exchange(round_trips_, {}) / double(std::exchange(samples_, 0));
  const double in_flight = std::min(bytes_, double(std::exchange(most_in_flight_, 0)));
  const bool is_too_large = lost > (round_trip > kStretch * distance + kJitter ? kTolerable : kFlood);
  // What is sent again just after a fall was lost before it.
  has_just_fallen_ = is_too_large && (!has_just_fallen_ || lost > kFlood);
  if (has_just_fallen_) bytes_ = std::max(kLeast, kFall * in_flight);
}

}  // namespace farsolve::net::pacing
