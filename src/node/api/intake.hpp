#pragma once

#include <algorithm>

#include "core/directory.hpp"

namespace farsolve::node {

// For the parts that a worker is taking in: four of the largest for each core, as far as its memory allows.
inline Bytes intake_memory(const Member& worker) {
  constexpr Index kMostCores = 16;
  return 64 * kMiB * std::clamp<Index>(std::min(worker.threads, worker.memory / kGiB), 1, kMostCores);
}

}  // namespace farsolve::node
