#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/directory.hpp"
#include "node/jobs/submission.hpp"
#include "store/store.hpp"

// Promise 1: the check that stands between a commit and its acknowledgement.
namespace farsolve::node {

struct StoredInput {
  pb::StoredMatrix matrix;
  pb::Blob rhs;
  std::set<std::string> sites;  // with whole copies of some of it
  Bytes wan_bytes = 0;
  std::vector<store::BlockId> strays;  // parts of other uploads to the same id
};

// What is stored of each part of a job's own matrix: one block for each digest.
std::vector<std::vector<store::Holding>> stored_versions(store::Store& store, const std::string& job_id,
                                                         const MatrixParts& parts);

// Returns once every part that the submission names, and its manifest, is fully protected. `shared` is the
// matrix that its matrix_of refers to; without one, it has matrix_parts.
Result<StoredInput> secure_input(store::Store& store, const Directory& directory,
                                 const Submission& submission, const pb::StoredMatrix& shared);

// The same for an acknowledged job, whose matrix is `stored`, after its parts were sent again.
Status secure_again(store::Store& store, const Directory& directory, const Submission& submission,
                    const pb::StoredMatrix& stored);

}  // namespace farsolve::node
