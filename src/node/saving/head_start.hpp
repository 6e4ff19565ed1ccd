#pragma once

#include "control/jobs/job_table.hpp"
#include "node/saving/stored_input.hpp"

// Looking at every part of a large matrix takes seconds, and waits for workers that pause. Only the
// acknowledgement needs that look. So a load case on such a matrix is queued as a provisional job, on the
// word of the matrix's record, and its commit looks while it is being solved (journal/4881).
namespace farsolve::node {

// If the open job is such a load case: its input, of which only b has been secured. Throws Failure.
std::optional<StoredInput> input_for_head_start(control::JobTable& table, store::Store& store,
                                                const Directory& directory, const Settings& settings,
                                                const pb::Job& open_job, const Submission& submission);

// Once it is queued with that input. Returns the job, which is acknowledged if A has its parity, and is else
// left to the Acknowledger. Throws Failure if the matrix turns out to be lost.
pb::Job check_behind_head_start(control::JobTable& table, store::Store& store, const Directory& directory,
                                const pb::Job& queued, const Submission& submission,
                                const StoredInput& input);

}  // namespace farsolve::node
