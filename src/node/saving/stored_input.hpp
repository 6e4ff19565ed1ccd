#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/directory.hpp"
#include "node/saving/submission.hpp"
#include "store/store.hpp"

// Promise 1: the check that stands between a commit and its acknowledgement.
namespace farsolve::node {

struct StoredInput {
  pb::StoredMatrix matrix;
  pb::Blob rhs;
  std::set<std::string> sites;                    // with whole copies of some of it
  Bytes wan_bytes = 0;                            // what its puts and their second copies have sent
  Bytes uncopied_size = 0;                        // of the parts of A that were not seen at two sites
  bool has_parity = true;                         // all of it
  std::vector<store::BlockId> strays;             // versions of its parts that the commit does not name
  std::map<std::string, Index> whole_parts = {};  // of A, by the worker that has them
};

// Returns once A has that redundancy, and its manifest and b are fully protected. `shared` is the matrix that
// the submission's matrix_of refers to; without one, it has matrix_parts.
//
// One copy promises nothing, and only lets the job start. So then nothing waits for a worker that pauses:
// parts that may be on it are taken to be, and the manifest gets two copies. The job asks for what it lacks.
Result<StoredInput> secure_input(store::Store& store, const Directory& directory,
                                 const Submission& submission, const pb::StoredMatrix& shared,
                                 store::Redundancy redundancy);

// Only b.
Result<StoredInput> secure_rhs(store::Store& store, const Directory& directory, const Submission& submission);

// Only the file of the submission's model.
Status secure_model(store::Store& store, const Directory& directory, const Submission& submission);

// Only the matrix of a job that has ended, with its patches, and with parity.
Status secure_matrix_of(store::Store& store, const Directory& directory, const pb::Job& job);

// As secure_input(), for a job that has been committed. With `matrix_parts`, its client can send them again.
Result<StoredInput> secure_again(store::Store& store, const Directory& directory, const pb::Job& job,
                                 const std::optional<std::vector<Digest>>& matrix_parts,
                                 store::Redundancy redundancy, Bytes* wan_bytes = nullptr);

}  // namespace farsolve::node
