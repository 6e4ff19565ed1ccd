#pragma once

#include <string>
#include <string_view>

#include "core/units.hpp"

// Points at which a test can hold a job, so that its fault strikes there and does not race the job.
//
// They are off unless a worker's environment names a folder in FARSOLVE_HOLDS, since every task then looks at
// a file. Only tests should set it (journal/1080). A file in that folder that is named like a job holds it at
// the point that the file names: a step's number, or one of those of wait_while_held().
namespace farsolve::job {

// The step that the factorisation must not go beyond for now. Without a hold, it is beyond every step.
Index held_step(const std::string& job_id);

// For a coordinator, which writes its name to the file ID.reached if it has to wait. The points:
//   loading     the workers have their plan, and no tiles yet
//   ordering    a low-rank job says that it orders the unknowns
//   rounds      the first level of skeleton rounds has run, and its skeletons are not yet merged
//   root        the rounds have ended, and no worker has the root's tiles yet
//   refining    before each product with A
//   second-pass the job counts two products with A or more, and the latest has not begun
//   reading     the other workers have multiplied their rows, and not yet replied. One writes its name
//   storing     x is verified, and on no disk
//   publishing  x is stored, and is not yet the job's result
//   last-slab   not a coordinator's: the slab with the highest number has come to a worker, and is not stored
void wait_while_held(const std::string& job_id, std::string_view point, const std::string& worker);

}  // namespace farsolve::job
