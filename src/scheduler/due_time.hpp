#pragma once

#include "core/runtime/due.hpp"
#include "farsolve/job.pb.h"

namespace farsolve::scheduler {

// A running low-rank job's place in the order on its workers' cores and links. Of like jobs the oldest goes
// first, and a much shorter one passes it. A few loads on factors that are there are behind no job.
Due due_of(const pb::Job& job);

}  // namespace farsolve::scheduler
