#include "job/coordinator/low_rank/shortage.hpp"

#include <algorithm>

#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

// Jobs go on during a fault. So one that has another method waits neither for workers that would add less
// than this share, nor through more than so many pauses, which take seven to ten minutes.
constexpr double kLeastShareToAwait = 1.0 / 16;
constexpr Index kMostPauses = 3;

}  // namespace

double absent_share(const pb::Job& job, std::span<const Member> workers,
                    std::span<const std::string> responders) {
  double all = 0, absent = 0;
  for (const Member& worker : workers) {
    const bool was_asked = job.allocation().empty() || std::ranges::count(job.allocation(), worker.name) > 0;
    all += double(worker.memory);
    if (!worker.live || worker.draining || (was_asked && std::ranges::count(responders, worker.name) == 0))
      absent += double(worker.memory);
  }
  return all > 0 ? absent / all : 0;
}

AttemptFailure blame(const Shortage& shortage, const pb::Job& job, Index workers) {
  if (shortage.is_crowded)
    return {Outcome::crowded, fmt::format("other jobs have taken the memory of {}", shortage.worker)};
  const std::string outgrew = fmt::format("the factors outgrew the memory of {}", shortage.worker);
  // Another job's factors are no rung. The job makes its own.
  if (job.attempts().rbegin()->reused_factors()) return {Outcome::out_of_memory, outgrew};
  if (0 < job.allocation_size() && job.allocation_size() < workers) return {Outcome::confined, outgrew};
  // A fault leaves the shares uneven, even once the workers are back.
  const bool are_uneven = shortage.inherits_shares && !job.recoveries().empty();
  const bool waits = scheduler::may_go_dense(job)
                         ? shortage.absent_share >= kLeastShareToAwait && job.retries() < kMostPauses
                         : shortage.absent_share > 0;
  if (waits || are_uneven)
    return {Outcome::short_of_workers, outgrew + " while other workers were down or draining"};
  return {Outcome::out_of_memory, outgrew};
}

}  // namespace farsolve::job::low_rank
