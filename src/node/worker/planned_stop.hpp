#pragma once

#include <optional>
#include <set>
#include <string>

#include "control/membership/membership.hpp"
#include "farsolve/planned_stop.pb.h"

// An operator's notice that some nodes will be away for a while, and come back with their disks. Repair waits
// for them until the time is up, or until any other node has a fault. There is one notice at a time.
//
// The invariant: it only delays repair. No count of protection, and no search for last copies, counts on
// a worker that is away. Where it cannot be read, repair goes ahead.
//
// Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

// Replaces any earlier one. `judged` are the workers as they were when the stop was found to be safe.
// Returns false, and changes nothing, if one of the others has had a fault since.
bool plan_stop(control::Membership& members, const std::set<std::string>& nodes, Seconds duration,
               const std::vector<Member>& judged);
void end_planned_stop(control::Membership& members);

// None once its time is up. It holds repair off unless `ended_by` is set.
std::optional<pb::PlannedStop> planned_stop(control::Membership& members);

// Answers this worker's repair scanner, until it is cancelled.
void excuse_planned_absences(Rpc& rpc, control::Membership& members);

}  // namespace farsolve::node
