#pragma once

#include "control/jobs/job_table.hpp"

// Changes to the pin of a job that has ended. See pb::Pin.
namespace farsolve::control {

// A pin is made longer only by the part of an outage that follows its latest change. So each change begins
// with this, given MatrixTable::served_at().
void make_up_for_outage_so_far(pb::Job& job, std::optional<double> served_at_s);
// The job's pin, which is about to change.
pb::Pin& pin_to_change(pb::Job& job);
// When its owner last changed it. Making up for an outage does not count.
double asked_at_s(const pb::Pin& pin);
void set_times(pb::Pin& pin, double changed_at_s, double asked_at_s);

// Gives the job a pin from its record, unless it has a later one.
JobTable::Change restoring(const pb::Pin& recorded);

// Records that the cluster serves now. After an outage, it first makes each pin longer by as much, and
// returns the ids of those jobs. Waits in a fiber, and throws Failure.
std::vector<std::string> note_service(JobTable& table);

}  // namespace farsolve::control
