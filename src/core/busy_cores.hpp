#pragma once

#include <functional>

#include "core/units.hpp"

namespace farsolve {

// Whether work that can wait would slow other work down just now. Ask it on the loop. A worker that has a
// process to itself sets this to a CoreMeter. Simulated ones always have time.
inline std::function<bool()> cores_are_busy = [] { return false; };

// Says so if this process has lately used over half of its threads, or the machine has had little idle time,
// as when it also generates the matrix.
class CoreMeter {
 public:
  explicit CoreMeter(Index threads) : threads_(threads), last_(read()) {}
  bool operator()();

 private:
  struct Reading {
    Instant at;
    Seconds own{};
    double idle_ticks = 0, all_ticks = 0;  // of the machine; zero if it does not tell
  };
  static Reading read();

  Index threads_;
  Reading last_;
  bool busy_ = false;
};

}  // namespace farsolve
