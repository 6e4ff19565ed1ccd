#pragma once

#include "node/saving/submission.hpp"
#include "store/store.hpp"

// What a commit does for a job that lays a patch over the matrix of another, the base.
namespace farsolve::node {

// Whether a job of this shape, with or without a patch, can be on the base's matrix.
Status check_fits_base(const Shape& shape, const pb::Job& base);

// The identity of the patches of the matrix that a submission means, given that of the base's.
Digest patches_meant_by(const Submission& submission, const Digest& of_base);

// The job's matrix. Waits in a fiber, and throws Failure.
pb::StoredMatrix patched_matrix(store::Store& store, const Submission& submission, const pb::Job& base);

// A few rounded rows would not show among the matrix's own. So what the first part of the patch shows counts
// for all of the `patched` matrix, once that part is stored. Waits in a fiber, and throws Failure.
void count_digits_of_patch(store::Store& store, const Submission& submission, pb::StoredMatrix& patched);

// The block that completes the last patch of that matrix.
Buffer listing_of(const Submission& submission);

}  // namespace farsolve::node
