#pragma once

#include "node/saving/submission.hpp"
#include "store/store.hpp"

// The same numbers are the same job, coded or raw. These compare what a request says of its matrix with a
// committed job's, where one of the two is coded. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

// Whether the commit's matrix_parts are of the job's matrix. If they are other parts than the job has, the
// commit no longer names any. Fails with corrupt if its sender can do better by opening the job again.
bool restate_for(const pb::Job& job, Submission& commit, store::Store& store);

// Whether a load case's matrix has the numbers of another job's, apart from their patches. It reads both.
bool has_same_root(const pb::Job& job, const pb::Job& lender, store::Store& store);

// Whether the job's coded matrix has these raw parts and pieces. It decodes their rows. Fails with not_found
// if they are gone, or too many.
bool coded_matrix_has(store::Store& store, const pb::Job& job, const pb::Share& share);

// Of a share whose parts are slabs of that cut. False too if the job has its matrix in another form.
bool has_slabs(store::Store& store, const pb::Job& job, const Digest& cut, const pb::Share& share);

}  // namespace farsolve::node
