#pragma once

#include "core/digest.hpp"
#include "farsolve/job.pb.h"

// A job names its lenders by their ids, and an id only finds a matrix: after a restore or an import it may
// find another. What never recurs is the name of the matrix's bucket, with the numbers of its patches.
namespace farsolve::control {

// The identity of the patches of the matrix that was lent to the job.
Digest patches_lent_to(const pb::Job& job);

// Whether `lender`, which may be a tombstone, has the very matrix that was lent to `job`.
bool has_matrix_lent_to(const pb::Job& lender, const pb::Job& job);

// Whether `lender` has all that its owner has contributed to the matrix of `job`, and so can share that.
bool has_its_owners_part_of(const pb::Job& lender, const pb::Job& job);

}  // namespace farsolve::control
