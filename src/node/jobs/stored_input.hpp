#pragma once

#include <set>
#include <string>
#include <vector>

#include "node/jobs/uploads.hpp"

// Promise 1: the check that stands between a commit and its acknowledgement.
namespace farsolve::node {

struct StoredInput {
  pb::StoredMatrix matrix;
  pb::Blob rhs;
  std::set<std::string> sites;  // with whole copies of some of it
  Bytes wan_bytes = 0;
  std::vector<store::BlockId> strays;  // parts of other uploads to the same id
};

// Returns once every part that the submission names, and its manifest, is fully protected. `shared` is the
// matrix that its matrix_of refers to.
Result<StoredInput> secure_input(store::Store& store, const Directory& directory,
                                 const Submission& submission, const pb::StoredMatrix& shared);

// Whether it agrees with itself.
Status check_submission(const Submission& submission);

std::vector<Bytes> blob_block_sizes(Bytes size);
// The blob that storing these digests yields.
pb::Blob manifest_of(const std::string& job_id, const std::vector<Digest>& parts);
// Equal for the same data, whatever the options and whichever job stores the matrix.
Digest input_digest(const Submission& submission, const pb::Blob& manifest);

}  // namespace farsolve::node
