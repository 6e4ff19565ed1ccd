#include "net/pacing/window.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/error.hpp"

namespace farsolve::net::pacing {
namespace {

// The target is two round trips of the empty link, within these. A commit takes three or four round trips,
// and its caller waits 4.5 s. With less, the scheduling of a busy core would pass for a queue.
constexpr Seconds kLeastTarget{0.2}, kMostTarget{0.5};
constexpr double kStretchFromAfar = 1.3;
// Of the rule for slow links. Many routers drop what would wait for a quarter of a second.
constexpr double kMostStretch = 1.1;
// Of a window that yields: room for the time that a grant takes to leave, and for the polling.
constexpr double kYieldingStretch = 1.2;
constexpr Seconds kYieldingQueue{0.008};
constexpr Seconds kQueueOfOthers{0.14};
constexpr double kFastShare = 400e6;  // bytes a second
constexpr double kCrawl = 500e3;      // bytes a second
constexpr double kRecovery = 1.05;    // in a round, after a loss
constexpr double kMostGrowth = 4;     // in a round trip
// Of a window that is not used. Others may have taken the link meanwhile.
constexpr Seconds kHalfLife{3};
// Holding back leaves so much of the believed distance unfilled, and lasts a little longer for the clocks'
// skew.
constexpr double kUnfilled = 0.35;
constexpr Seconds kMostUnfilled{0.07}, kSkew{0.03};
// Within this distance, the polling hides a queue.
constexpr Seconds kNear{0.01};

// The α of the rule for slow links. The root lets thin shares grow, and from 10 MB/s on the rule has no
// effect.
Bytes alpha_for(double bytes_per_s) {
  return std::max(Window::kLeastOnSlowLink,
                  Bytes(std::max(12 * std::sqrt(bytes_per_s), 0.025 * bytes_per_s)));
}

}  // namespace

Seconds Window::target() const {
  const Seconds distance = distance_.believed();
  if (yields()) return std::min(kYieldingStretch * distance + kYieldingQueue, kMostTarget);
  return shared_target();
}

Bytes Window::size_held_back() const {
  const Seconds distance = std::min(distance_.believed(), kMostTarget);
  return std::max(least(), std::min(size(), Bytes(32 * double(alpha()) * distance.count())));
}

Seconds Window::shared_target() const {
  const Seconds usual = std::clamp(2 * distance_.believed(), kLeastTarget, kMostTarget);
  return manner_ == Manner::reaches ? std::max(usual, kStretchFromAfar * distance_.believed()) : usual;
}

// That is, a longer one than it would if it knew the true distance.
bool Window::may_keep_a_queue() const {
  return yields() ? distance_.believed() > kNear : target() > kLeastTarget;
}

// By a route that has grown longer. One that yields is meant to be starved by others' queues.
bool Window::may_be_starved() const {
  const Seconds recent = distance_.shortest_of_late();
  return !yields() && recent > 1.1 * target() && (recent < kMostTarget || manner_ == Manner::reaches);
}

// The target, but for a moment of each period: until its own queue has gone, or a crowd's has shrunk.
Seconds Window::round_trip_to_fill(Instant now) const {
  const Seconds since = Distance::time_in_period(now) - kSkew, distance = distance_.believed();
  const Seconds short_of_it = distance - std::min(kUnfilled * distance, kMostUnfilled);
  if (may_keep_a_queue() && since < target() - short_of_it) return short_of_it;
  return may_be_starved() && since < distance_.shortest_of_late() ? distance : target();
}

// N windows that yield keep a queue of N·α/C among themselves, which every step of a solve waits in. So their
// α is small where their share is, and is whole only in a queue as long as others keep.
Bytes Window::alpha_at(Bytes in_flight, Seconds taken) const {
  if (!yields()) return alpha();
  const double for_speed = std::sqrt(double(in_flight) / std::max(taken, kNear).count() / kFastShare);
  const double for_least_share = (taken - target()) / kQueueOfOthers;
  return std::max(kLeastOnSlowLink,
                  Bytes(double(alpha()) * std::min(1.0, std::max(for_speed, for_least_share))));
}

void Window::note(const Sample& sample, Instant now) {
  const Seconds aimed_at = target();
  const bool kept_a_queue = may_keep_a_queue();
  distance_.note_at_least(sample.earliest);
  if (distance_.note_at_most(sample.latest) && kept_a_queue) emptying_until_ = now + 2 * aimed_at;
  if (now < emptying_until_) return void(size_ = double(least()));
  if (sample.earliest > 2 * std::max(kMostTarget, aimed_at))
    best_bytes_per_s_ = 0;  // it may have become slow
  best_bytes_per_s_ =
      std::max(best_bytes_per_s_, double(sample.in_flight) / std::max(sample.latest, kNear).count());
  const auto by_rule = [&](Seconds taken, Seconds target, Bytes more) {
    return double(sample.in_flight) * (target / std::max(taken, target / kMostGrowth)) + double(more);
  };
  const auto fitting = [&](Seconds taken) {
    return std::min(by_rule(taken, target(), alpha_at(sample.in_flight, taken)),
                    by_rule(taken, kMostStretch * shared_target(),
                            alpha_for(best_bytes_per_s_ * double(alpha()) / kLeast)));
  };
  loss_ceiling_.note_delivered(sample.in_flight, sample.latest);
  size_ = std::min({ceiling_, loss_ceiling_.bytes(), std::max(size_, fitting(sample.latest))});
  allowed_ = std::max(allowed_.value_or(0), sample.earliest > target() ? fitting(sample.earliest) : size_);
}

// A router that drops packets keeps the delay short of the target. So a slow sender must heed the losses,
// unless there is no queue that they could come from.
void Window::note_overtaken(Seconds packet_time, Instant now) {
  if (packet_time < kYieldingStretch * distance_.believed() + kYieldingQueue) return;
  if (best_bytes_per_s_ > kCrawl || now - lost_at_ < shared_target()) return;
  lost_at_ = now;
  ceiling_ = size_ = std::max(double(kLeastOnSlowLink), size_ / 2);
}

void Window::advance(Instant now) {
  distance_.advance(now, may_be_starved());
  in_use_ = std::clamp(round_trip_to_fill(now) / target(), double(least()) / size_ / 2, 1.0);

  if (now - round_began_ < target()) return;
  const Seconds round = now - std::exchange(round_began_, now);
  ceiling_ = ceiling_ > kLeast || best_bytes_per_s_ > kCrawl ? HUGE_VAL : ceiling_ * kRecovery;
  loss_ceiling_.end_round(distance_.believed());
  if (size_ > kIdle) size_ = std::lerp(double(kIdle), size_, std::exp2(-round / kHalfLife));
  size_ = std::min(size_, std::exchange(allowed_, {}).value_or(size_));
  require(Bytes(size_) >= kLeastOnSlowLink, "a window never closes");
}

}  // namespace farsolve::net::pacing
