#pragma once

#include "job/coordinator/record/job_journal.hpp"
#include "job/group/worker_group.hpp"

namespace farsolve::job {

enum class Wait {
  over,        // every part can be read
  begin_anew,  // a holder is back that the group lacks, or the job has been paused for its input
};

// For a provisional job, whose parts may have one copy. If `parts` has some without a holder in the group,
// this asks their senders for them, waits while they come, and fills in their new holders. The job keeps its
// workers and its factors meanwhile. Throws Failure.
Wait await_lost_parts(const Services& services, JobJournal& job_journal, const WorkerGroup& worker_group,
                      Exclusions& exclusions, std::vector<wire::StoredBlock>& parts);

}  // namespace farsolve::job
