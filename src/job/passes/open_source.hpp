#pragma once

#include "job/protocol/services.hpp"
#include "job/protocol/wire.hpp"
#include "matrix/sources/source.hpp"

namespace farsolve::job {

// These wait in a fiber for the cut of a coded matrix, and throw Failure.
matrix::Shape matrix_shape(const Services& services, const pb::Job& job);

// What the coordinator of the job's epoch tells its workers of A.
wire::MatrixPlan matrix_plan(const Services& services, const pb::Job& job,
                             const pb::PatchHolders& patch_holders);

// The one place where a job's matrix becomes a source, of whichever kind. `shape` is as if it were raw.
std::shared_ptr<const matrix::Source> open_source(const Services& services, matrix::Shape shape,
                                                  const wire::MatrixPlan& plan);
// For the coordinator itself.
std::shared_ptr<const matrix::Source> open_source(const Services& services, const pb::Job& job,
                                                  const pb::PatchHolders& patch_holders = {});

}  // namespace farsolve::job
