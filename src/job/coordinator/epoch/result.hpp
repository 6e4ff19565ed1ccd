#pragma once

#include "job/coordinator/epoch/right_hand_sides.hpp"
#include "job/coordinator/record/job_journal.hpp"

namespace farsolve::job {

// Puts x into the store and notes it in the journal's job, which the caller then ends. While the disks are
// full or too few workers are live, solving again would not help: it waits, and the job says so. Throws
// Failure for any other trouble.
void store_result(const Services& services, JobJournal& job_journal, RightHandSides& solved,
                  const std::function<void()>& before_waiting_for_room);

}  // namespace farsolve::job
