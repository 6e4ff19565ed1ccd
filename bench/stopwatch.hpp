#pragma once

#include <algorithm>
#include <chrono>

#include "core/units.hpp"

namespace farsolve::bench {

// The best of so many runs.
double seconds_of(const auto& work, int runs = 1) {
  Seconds best = Seconds::max();
  for (int run = 0; run < runs; ++run) {
    const auto start = std::chrono::steady_clock::now();
    work();
    best = std::min<Seconds>(best, std::chrono::steady_clock::now() - start);
  }
  return best.count();
}

}  // namespace farsolve::bench
