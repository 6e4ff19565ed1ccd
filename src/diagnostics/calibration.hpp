#pragma once

#include "control/etcd/key_value.hpp"
#include "farsolve/diagnostics.pb.h"
#include "job/protocol/services.hpp"

namespace farsolve::diagnostics {

// Whether no job is running, queued or storing its parts. Waits in a fiber, and throws Failure.
bool is_idle(const job::Services& services);

// What the workers can do when all of them compute, send or store at once, as in a job. A reading of one idle
// worker says little about that. If the last calibration is out of date and the cluster is idle, holds a new
// one, which takes about five seconds. Waits in a fiber, and throws Failure.
wire::Calibration latest_calibration(job::Services services, control::KeyValue& etcd);

}  // namespace farsolve::diagnostics
