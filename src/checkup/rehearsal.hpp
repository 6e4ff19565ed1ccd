#pragma once

#include "control/key_value.hpp"
#include "farsolve/checkup.pb.h"
#include "solve/services.hpp"

namespace farsolve::checkup {

// Whether no job is running, queued or storing its parts. Waits in a fiber, and throws Failure.
bool is_idle(const solve::Services& services);

// What the workers can do when all of them compute, send or store at once, as in a job. A reading of one idle
// worker says little about that. If the last rehearsal is out of date and the cluster is idle, holds a new
// one, which takes about five seconds. Waits in a fiber, and throws Failure.
wire::Rehearsal latest_rehearsal(solve::Services services, control::KeyValue& etcd);

}  // namespace farsolve::checkup
