#pragma once

#include "control/jobs/job_table.hpp"

// A job that had not ended in a backup may have ended since, in a cluster that is lost. Its owner may have
// that x, and only the owner can know. So it does not run until the owner submits it again. See
// Job.awaits_owner.
namespace farsolve::control {

void await_owner(pb::Job& job);
// It may have ended, or not be waiting.
Status stop_awaiting_owner(pb::Job& job);

}  // namespace farsolve::control
