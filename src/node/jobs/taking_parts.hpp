#pragma once

#include "control/jobs/job_table.hpp"
#include "control/jobs/matrix_use.hpp"
#include "control/jobs/provisional.hpp"

namespace farsolve::node {

inline bool needs_input(const pb::Job& job) {
  if (control::has_given_up_room(job)) return false;
  return !control::has_ended(job.state()) || control::awaits_acknowledgement(job) ||
         control::restores_matrix(job);
}

// It is uploading, or has asked for parts of its input again.
inline bool takes_parts(const pb::Job& job) {
  return job.state() == pb::UPLOADING || (job.takes_parts_again() && needs_input(job));
}

}  // namespace farsolve::node
