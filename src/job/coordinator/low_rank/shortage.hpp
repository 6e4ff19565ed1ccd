#pragma once

#include <span>
#include <string>

#include "core/directory.hpp"
#include "job/protocol/attempt_failure.hpp"

namespace farsolve::job::low_rank {

// A worker's lack of memory for an attempt, and the state of the cluster at that time.
struct Shortage {
  std::string worker;
  bool is_crowded = false;       // the worker would have enough without its other jobs
  bool inherits_shares = false;  // from an earlier epoch
  double absent_share = 0;       // of the cluster's memory: on workers that the epoch has had to do without
};

// Those that are down or drain may come back, and so may those that are not among the `responders`.
double absent_share(const pb::Job& job, std::span<const Member> workers,
                    std::span<const std::string> responders);

// The one place that decides whether the matrix is to blame. It is only if its factors have outgrown all the
// workers, in even shares and with no other job in the way.
AttemptFailure blame(const Shortage& shortage, const pb::Job& job, Index workers);

}  // namespace farsolve::job::low_rank
