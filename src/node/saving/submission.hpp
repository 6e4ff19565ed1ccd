#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/digest.hpp"
#include "node/jobs/shape.hpp"

namespace farsolve::node {

// What a commit says that the job is.
struct Submission {
  std::string job_id;
  Shape shape;
  bool rhs_is_vector = false;
  pb::JobOptions options;
  // With neither of these two, the matrix is all that the run has uploaded: see complete_matrix().
  std::optional<std::vector<Digest>> matrix_parts;
  std::string matrix_of;
  std::vector<Digest> rhs_parts;
  std::string user = {};
  std::optional<std::string> label = {}, group = {};  // or else the upload's
  bool rereadable =
      false;  // its client stays until the acknowledgement, so the commit need not wait for that
  std::string run = {};
  bool assembled = false;                        // matrix_parts are a Completion's
  Digest fingerprint = {};                       // see pb::StoredMatrix
  std::uint64_t upload = 0;                      // the number of the run's, which the commit fills in
  std::optional<double> matrix_rounding = {};    // or else it is what the upload's senders have said
  std::optional<pb::ComputedMatrix> model = {};  // in place of matrix_parts and matrix_of
  bool computes_rhs = false;                     // then the commit fills in the shape and rhs_parts
  std::string failure = {};                      // of the model, which the commit has tried
  // If the shape has a patch, which is laid over matrix_of's matrix. The rounding is then its own.
  PatchIndices patch = {};
  std::vector<Digest> patch_parts = {};
  std::string origin = {};  // see Origin
  // Then matrix_parts are its slabs' sums and its cut's SHA-256. The commit fills in the cut's shape and
  // size.
  std::optional<pb::Coding> coding = {};
  double arrived_at_s = 0;  // which the commit fills in
};

// Whether it agrees with itself.
Status check_submission(const Submission& submission);

std::vector<Bytes> blob_block_sizes(Bytes size);
// A manifest is the digests of a matrix's parts, end to end.
std::string manifest_bytes(const std::vector<Digest>& parts);
// The blob that storing it yields.
pb::Blob manifest_of(const std::string& job_id, const std::vector<Digest>& parts);
// A stored matrix's own. That of a computed one names the program, the data and the parameter, and that of a
// coded one its job and its Sum, so that it is the same for any cut. Those two are not stored.
pb::Blob manifest_of(const pb::StoredMatrix& matrix);
// With its file in the bucket that the job's owner has for it.
pb::StoredMatrix matrix_of_model(const std::string& job_id, const pb::ComputedMatrix& model);
// Equal for the same system, however it is to be solved and whichever job stores the matrix. `patches` is
// the identity of those that lie over it.
Digest input_digest(const Submission& submission, const pb::Blob& manifest, const Digest& patches = {});

}  // namespace farsolve::node
