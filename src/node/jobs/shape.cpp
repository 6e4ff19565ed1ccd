#include "node/jobs/shape.hpp"

#include "store/space/sizes.hpp"

namespace farsolve::node {
namespace {

// A job's record lists the blocks of b, and goes to the voters with every checkpoint.
constexpr Bytes kMaxRhsBytes = 4 * kGiB;
// Clients hold whole rows of b.
constexpr Bytes kMaxRhsRowBytes = 512 * kMiB;

}  // namespace

Bytes Shape::matrix_size() const { return n * n * entry_bytes(matrix_dtype); }

Bytes Shape::stored_size() const {
  return model_size > 0 ? model_size : store::matrix_on_disk(store::DenseBytes(matrix_size())).bytes;
}

Bytes Shape::rhs_size() const { return n * (rhs_count + has_scales) * entry_bytes(dtype); }

Shape shape_of(const pb::Job& job) {
  return {job.n(),
          job.rhs_count(),
          job.dtype(),
          job.matrix().dtype(),
          job.has_scales(),
          job.matrix().computed().file().size(),
          job.patch().rows(),
          job.patch().cols()};
}

Bytes stored_size_of(const pb::Job& job) {
  const store::DenseBytes raw(shape_of(job).stored_size());
  return store::matrix_on_disk(raw, job.matrix().coding().stored_bytes()).bytes;
}

void set_shape(pb::Job& job, const Shape& shape) {
  job.set_n(shape.n);
  job.set_rhs_count(shape.rhs_count);
  job.set_dtype(shape.dtype);
  job.set_has_scales(shape.has_scales);
  if (!shape.has_patch()) return job.clear_patch();
  job.mutable_patch()->set_rows(shape.patch_rows);
  job.mutable_patch()->set_cols(shape.patch_cols);
}

Status check_shape(const Shape& shape) {
  if (shape.n < 1 || shape.rhs_count < 1) return error(Code::invalid, "n and rhs_count must be at least 1");
  if (shape.dtype != common_dtype(shape.dtype, shape.matrix_dtype))
    return error(Code::invalid, "b must be complex128, since the matrix is");
  if (const Index largest = kMaxOrder / numbers_per_entry(shape.matrix_dtype); shape.n > largest) {
    return error(Code::invalid,
                 "the job is too large: n = {} needs {:.3g} GB, and no cluster takes n above {}", shape.n,
                 double(shape.n) * double(shape.n) * entry_bytes(shape.matrix_dtype) / 1e9, largest);
  }
  if (const Status fits = check_patch_counts(shape.patch_rows, shape.patch_cols, shape.n, shape.n); !fits)
    return fits;
  if (shape.patch().count() > kMostPatchParts)
    return error(Code::invalid, "the patch is too large: it may have {} parts; send all of A",
                 kMostPatchParts);
  const Index most = std::min(kMaxRhsBytes / shape.n, kMaxRhsRowBytes) / entry_bytes(shape.dtype);
  if (shape.rhs_count <= most) return {};
  return error(Code::invalid,
               "b is too large: at n = {} a job takes at most {} right-hand sides, not {}; submit the rest "
               "with --matrix-of",
               shape.n, most, shape.rhs_count);
}

}  // namespace farsolve::node
