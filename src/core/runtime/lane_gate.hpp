#pragma once

#include <array>

#include "core/runtime/traffic_class.hpp"
#include "core/units.hpp"

namespace farsolve {

// Says when a task of a class that yields may start on a node's threads, and so on its cores and its disk.
// Tasks of the other classes start at once. It is told the time, and has no threads itself.
//
// A class is *pressed* while those before it have lately kept a quarter of the cores' threads at work.
// Then its tasks may take what they leave of the cores' time, or its least share if that is more.
class LaneGate {
 public:
  // The classes that yield have `most_tasks` under way at most, and upkeep half of those.
  LaneGate(Index cores, Index most_tasks) : cores_(double(cores)), most_tasks_(most_tasks) {}

  // Of the cores' time.
  static double least_share(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::upload ? 0.25 : 0.1;
  }

  bool may_start(TrafficClass traffic_class, Instant now);
  void note_start(TrafficClass traffic_class, Instant now);
  void note_end(TrafficClass traffic_class, Instant now);

 private:
  struct Account {
    Index tasks = 0;   // under way
    double load = 0;   // the recent mean of that
    Seconds credit{};  // a thread's time that it may still take while it is pressed
  };

  Account& account(TrafficClass traffic_class) { return accounts_[std::size_t(traffic_class)]; }
  double load_before(TrafficClass traffic_class);
  bool is_pressed(TrafficClass traffic_class);
  double threads_allowed(TrafficClass traffic_class);
  void advance(Instant now);

  const double cores_;
  const Index most_tasks_;
  std::array<Account, 4> accounts_;
  Instant at_;
};

}  // namespace farsolve
