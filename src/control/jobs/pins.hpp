#pragma once

#include "control/jobs/job_table.hpp"

// Changes to the pin of a job that has ended. See pb::Pin.
namespace farsolve::control {

// The job's pin, which is about to change.
pb::Pin& pin_to_change(pb::Job& job);

// Gives the job a pin from its record, unless it has a later one.
JobTable::Change restoring(const pb::Pin& recorded);

// Records that the cluster serves now. After an outage, it first makes each pin longer by as much, and
// returns the ids of those jobs. Waits in a fiber, and throws Failure.
std::vector<std::string> note_service(JobTable& table);

}  // namespace farsolve::control
