#pragma once

#include "control/jobs/matrix_use.hpp"

// What a restore or a founding knows of a job's matrix that its record does not. None of these touches
// another upload of the same id. They wait in a fiber, and throw Failure.
namespace farsolve::control {

// Every part and patch has just been found with its parity, and nothing can have evicted any since.
void record_as_whole(KeyValue& etcd, const pb::Job& job);

// The job has come without it. A record that the matrix has already knows better.
void record_as_absent(KeyValue& etcd, const pb::Job& job);

// The record is from before something that the job has done, which may have been to send the matrix again. So
// a loss on it counts as a gap, until the coordinator's next look finds out.
void doubt_losses(KeyValue& etcd, const pb::Job& job);

}  // namespace farsolve::control
