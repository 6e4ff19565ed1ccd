#include "core/runtime/lane_gate.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace farsolve {
namespace {

// Longer than the gaps between a solve's tasks, in which it waits for a message.
constexpr Seconds kMemory{0.25};
// Below this part of the cores, the load is that of records and logs.
constexpr double kPressing = 0.25;
// So that a few short tasks never wait, and a disk that has hung leaves no lasting debt.
constexpr Seconds kMostCredit{0.1}, kMostDebt{1};

}  // namespace

bool LaneGate::may_start(TrafficClass traffic_class, Instant now) {
  if (!yields(traffic_class)) return true;
  advance(now);
  const Account& own = account(traffic_class);
  const Index upkeep = account(TrafficClass::upkeep).tasks, uploads = account(TrafficClass::upload).tasks;
  // A place is kept for upkeep, or uploads that are always waiting would take each one that comes free.
  const bool has_place = traffic_class == TrafficClass::upload
                             ? uploads + std::max<Index>(upkeep, 1) < most_tasks_
                             : uploads + upkeep < most_tasks_ && 2 * upkeep < most_tasks_;
  if (!has_place || !is_pressed(traffic_class)) return has_place;
  return own.credit > Seconds(0) && double(own.tasks) < threads_allowed(traffic_class);
}

void LaneGate::note_start(TrafficClass traffic_class, Instant now) {
  advance(now);
  ++account(traffic_class).tasks;
}

void LaneGate::note_end(TrafficClass traffic_class, Instant now) {
  advance(now);
  --account(traffic_class).tasks;
}

double LaneGate::load_before(TrafficClass traffic_class) {
  double load = 0;
  for (std::size_t i = 0; i < std::size_t(traffic_class); ++i) load += accounts_[i].load;
  return load;
}

bool LaneGate::is_pressed(TrafficClass traffic_class) {
  return load_before(traffic_class) > kPressing * cores_;
}

double LaneGate::threads_allowed(TrafficClass traffic_class) {
  return std::max(least_share(traffic_class) * cores_, cores_ - load_before(traffic_class));
}

void LaneGate::advance(Instant now) {
  const Seconds passed = now - std::exchange(at_, now);
  const double kept = std::exp(-passed / kMemory);
  for (Account& one : accounts_) one.load = std::lerp(double(one.tasks), one.load, kept);
  for (const TrafficClass lesser : {TrafficClass::upload, TrafficClass::upkeep}) {
    Account& own = account(lesser);
    const Seconds earned = (threads_allowed(lesser) - double(own.tasks)) * passed;
    own.credit = is_pressed(lesser)
                     ? std::clamp(own.credit + earned, -kMostDebt * cores_, kMostCredit * cores_)
                     : kMostCredit * cores_;
  }
}

}  // namespace farsolve
