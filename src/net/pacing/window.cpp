#include "net/pacing/window.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/error.hpp"

namespace farsolve::net::pacing {
namespace {

// The target is three round trips of the empty link, within these. A commit takes three or four round trips,
// and its caller waits 4.5 s. With less, the scheduling of a busy core would pass for a queue.
constexpr Seconds kLeastTarget{0.2}, kMostTarget{0.5};
// Of a window that yields: room for the time that a grant takes to leave, and for the polling.
constexpr double kYieldingStretch = 1.2;
constexpr Seconds kYieldingQueue{0.008};
constexpr double kMostGrowth = 4;  // in a round trip
// Of a window that is not used. Others may have taken the link meanwhile.
constexpr Seconds kHalfLife{3};

}  // namespace

Seconds Window::target() const {
  const Seconds distance = least_round_trip_.value_or(Seconds(0));
  if (manner_ == Manner::yields) return std::min(kYieldingStretch * distance + kYieldingQueue, kMostTarget);
  return std::clamp(3 * distance, kLeastTarget, kMostTarget);
}

void Window::note_round_trip(Seconds round_trip) {
  least_round_trip_ = std::min(least_round_trip_.value_or(round_trip), round_trip);
}

void Window::note(const Sample& sample) {
  note_round_trip(sample.latest);
  const auto fitting = [&](Seconds taken) {
    return double(sample.in_flight) * (target() / std::max(taken, target() / kMostGrowth)) + double(least());
  };
  size_ = std::max(size_, fitting(sample.latest));
  allowed_ = std::max(allowed_.value_or(0), sample.earliest > target() ? fitting(sample.earliest) : size_);
}

void Window::advance(Instant now) {
  if (now - round_began_ < target()) return;
  const Seconds round = now - std::exchange(round_began_, now);
  if (size_ > kFirst) size_ = std::lerp(double(kFirst), size_, std::exp2(-round / kHalfLife));
  size_ = std::min(size_, std::exchange(allowed_, {}).value_or(size_));
  require(size() >= least(), "a window never closes");
}

}  // namespace farsolve::net::pacing
