#pragma once

#include "farsolve/backup.pb.h"

// What a restore makes of a saved job, without I/O. See node/jobs/merge.hpp.
namespace farsolve::node {

// Without what was true only of the workers that it had. A pin has the time that it had left.
pb::Job as_it_comes_back(const pb::SavedJob& saved);

// For a job whose fate is to be added in the place of `own`.
pb::Job in_place_of(const pb::Job& own, pb::Job incoming, bool with_matrix);

// For a job that the cluster knows as `own`. Returns whether that has changed.
bool merge_saved_pin(pb::Job& own, const pb::SavedJob& saved);

}  // namespace farsolve::node
