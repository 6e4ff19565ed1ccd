#pragma once

#include <algorithm>

#include "core/config.hpp"

namespace farsolve::solve {

// How much longer than the failure timeout a job waits for a silent worker. Giving up a live one stops
// every other, so a job that has seen workers come back from long silences waits for longer ones, and so
// does a large crew. A refused connection still ends the wait at once.
class Forbearance {
 public:
  void survived(Seconds silence) { longest_ = std::max(longest_, silence); }

  Seconds extra(const Settings& settings, Index workers) const {
    const Seconds timeout(settings.failure_timeout_s);
    const Seconds wanted = std::max(kMargin * longest_, timeout * workers / kWorkersPerTimeout);
    const Seconds most = std::min(kMostTimeouts * timeout, Seconds(kPartOfBudget * settings.max_lost_work_s));
    return std::max(Seconds(0), std::min(wanted, most) - timeout);
  }

 private:
  static constexpr double kMargin = 3, kWorkersPerTimeout = 80, kMostTimeouts = 3, kPartOfBudget = 0.05;

  Seconds longest_{};
};

}  // namespace farsolve::solve
