#include "core/api/patched_matrix.hpp"

#include <cstring>

#include "core/api/buckets.hpp"
#include "core/api/parts.hpp"
#include "core/validation.hpp"

namespace farsolve {

PatchParts parts_of(const pb::MatrixPatch& patch, Dtype dtype) {
  validate(is_below(patch.n() - 1, kMaxOrder) &&
               check_patch_counts(patch.rows(), patch.cols(), patch.n(), patch.n()).ok(),
           "a patch has a possible shape");
  return {patch.n(), dtype, patch.rows(), patch.cols()};
}

std::uint64_t patch_number(const std::string& job_id, std::uint64_t upload) {
  std::uint64_t number = 0;
  std::memcpy(&number, sha256(fmt::format("{} {}", upload, job_id)).data(), sizeof number);
  return number | 1;
}

std::string patch_bucket(const pb::StoredMatrix& matrix, std::uint64_t number) {
  return bucket_name("patch", parse_bucket_name(matrix.bucket()).value_or(BucketName()).job_id, number);
}

Index root_order(const pb::Job& job) {
  return job.matrix().has_patched() ? std::clamp<Index>(job.matrix().patched().root_n(), 1, kMaxOrder)
                                    : job.n();
}

}  // namespace farsolve
