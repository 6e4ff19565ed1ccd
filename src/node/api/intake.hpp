#pragma once

#include <algorithm>

#include "core/directory.hpp"

namespace farsolve::node {

// For the parts that a worker is taking in: eight of the largest for each core, as far as its memory allows.
inline Bytes intake_memory(const Member& worker) {
  return std::clamp(std::min(worker.threads * 128 * kMiB, worker.memory / 16), 64 * kMiB, kGiB);
}

}  // namespace farsolve::node
