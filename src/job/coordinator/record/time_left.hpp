#pragma once

#include "core/runtime/fiber.hpp"
#include "farsolve/job.pb.h"

// What a running job's progress bar shows. Neither the answer nor the queue depends on it.
namespace farsolve::job {

// From the job's shape, less what has been spent on it. It never says that an overdue job is about to end.
Seconds refinement_left(const pb::Job& job, Seconds spent);

// Sets a low-rank attempt's fraction and estimated_remaining_s, which the queue does use: the job's
// reservation, at the pace of an epoch that has lasted for `spent`, and taken the share that is factored from
// the one figure to the other.
void estimate_low_rank(pb::Job& job, double factored_before, double factored, Seconds spent);

// Then sets its time_left_s and time_fraction, for people.
void show_low_rank_time(pb::Job& job);

// Keeps a job's time_left_s and time_fraction up to date, during one epoch.
class ProgressClock {
 public:
  // Call it after each fresh estimated_remaining_s.
  void update(pb::Job& job);

 private:
  Instant updated_at_ = now();
  std::pair<Index, double> reached_;  // the step and the flops
  Seconds refining_{};                // spent so far
};

}  // namespace farsolve::job
