#pragma once

#include "core/units.hpp"
#include "farsolve/job.pb.h"

// When a job on a patched matrix corrects the factors of an ancestor, in place of making its own.
namespace farsolve::scheduler {

// Of a worker's memory, what the corrections of all the jobs that it coordinates may take together.
inline constexpr Index kMemoryPerCorrections = 3;

// At most: the patches' rows and columns, and a solution for each.
Bytes correction_memory(const pb::Job& job, const pb::Ancestor& ancestor);

// For factors by that method, and a coordinator with so much memory.
bool is_worth_borrowing(const pb::Job& job, const pb::Ancestor& ancestor, pb::Method method, Bytes memory);

}  // namespace farsolve::scheduler
