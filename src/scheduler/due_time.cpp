#include "scheduler/due_time.hpp"

#include <algorithm>

#include "control/jobs/job_table.hpp"

namespace farsolve::scheduler {
namespace {

// Times what it would take alone. On a busy cluster few jobs take longer, so a short one finds few overdue.
constexpr double kTimeAllowed = 4;

}  // namespace

Due due_of(const pb::Job& job) {
  const bool has_factors = !job.attempts().empty() && job.attempts().rbegin()->reused_factors();
  if (has_factors && control::may_share_passes(job)) return kNotDue;
  const pb::ExpectedTime& expected = job.low_rank_allocation().expected();
  const double alone_s =
      (expected.load_s() + expected.factor_s() + expected.refine_s()) / std::max(1.0, expected.slowdown());
  return job.timing().started_at_s() + kTimeAllowed * alone_s;
}

}  // namespace farsolve::scheduler
