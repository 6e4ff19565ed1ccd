#pragma once

#include "core/api/buckets.hpp"
#include "core/validation.hpp"
#include "farsolve/job.pb.h"

namespace farsolve::matrix {

// Of a coded matrix: see node/saving/slab_proof.hpp. It has the digests, and then the cut, at the index that
// it has among the slabs. Every release keeps a bucket of this kind at least until its job is deleted.
inline std::string proof_bucket(const pb::StoredMatrix& matrix) {
  const auto name = parse_bucket_name(matrix.bucket());
  validate(name && name->upload != 0, "a coded matrix lies in an upload");
  return bucket_name("result", name->job_id, name->upload);
}

}  // namespace farsolve::matrix
