#pragma once

#include <algorithm>

#include "core/runtime/runtime.hpp"
#include "core/validation.hpp"

// A *guest* is an epoch that no job has: it answers requests from finished factors. The invariants:
//
//  1. It writes nothing to the job table or the store, and computes no factors. So it needs no reservation,
//     and may end at any moment.
//  2. Its epoch is below every job's. It never fences a job, and any job that wants its factors or its memory
//     ends it.
namespace farsolve::job {

constexpr bool is_guest(Epoch epoch) { return epoch < 0; }

// Later ones are higher, as far as the clocks agree. Their order decides only who has to begin again.
inline Epoch new_guest_epoch(Runtime& runtime) {
  constexpr int kRandomBits = 20;
  const auto ticks =
      Epoch(std::clamp(4 * runtime.cluster_time_s(), 0.0, double(kLargestNumber >> kRandomBits) - 2));
  return -kLargestNumber + (ticks << kRandomBits) + Epoch(runtime.random() >> (64 - kRandomBits));
}

// No job can have it.
inline std::string guest_id(const std::string& job_id) { return job_id + "+"; }

}  // namespace farsolve::job
