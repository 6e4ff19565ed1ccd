#include "node/ingest/patched_input.hpp"

#include <set>

#include "control/jobs/matrix_use.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/job_id.hpp"
#include "core/repeated_field.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "matrix/patches/chain.hpp"
#include "numeric/last_digits.hpp"

namespace farsolve::node {
namespace {

matrix::NewPatch patch_of(const Submission& submission, Dtype dtype = pb::FLOAT64) {
  return {submission.shape.n, dtype, submission.patch, submission.patch_parts};
}

// The new job alone has all of its owner's numbers. The others' are lent as they were to the base.
std::set<std::string> lenders_after(const pb::Job& base, const std::string& id) {
  std::vector<std::string> on_base{base.id()};
  if (!base.has_patch() && !base.matrix_of().empty()) on_base.push_back(base.matrix_of());
  std::set<std::string> lenders{id};
  for (const std::string& lender : control::lenders_of(base)) {
    if (owner_of(lender) == owner_of(id)) continue;
    lenders.insert(lender);
    for (const std::string& job : on_base) {
      if (owner_of(job) == owner_of(lender)) lenders.insert(job);
    }
  }
  return lenders;
}

// At most so many of 0 to count - 1, with the first and the last.
std::vector<Index> spread_over(Index count, Index most) {
  std::vector<Index> some(std::min(count, most));
  for (Index i = 1; i < std::ssize(some); ++i) some[i] = i * (count - 1) / (std::ssize(some) - 1);
  return some;
}

}  // namespace

Status check_fits_base(const Shape& shape, const pb::Job& base) {
  if (!shape.has_patch()) {
    if (base.n() == shape.n) return {};
    return error(Code::invalid, "b has the wrong length: it has {} rows, and the matrix of {} has {}",
                 shape.n, base.id(), base.n());
  }
  if (base.matrix().has_computed()) {
    return error(
        Code::invalid,
        "the matrix of job {} is computed by a model, and cannot be patched; change the model's data",
        base.id());
  }
  if (const Status fits = check_patch_dtype(shape.matrix_dtype, base.matrix().dtype()); !fits) return fits;
  return check_patch_counts(shape.patch_rows, shape.patch_cols, base.n(), shape.n);
}

Digest patches_meant_by(const Submission& submission, const Digest& of_base) {
  return submission.shape.has_patch() ? patch_of(submission).identity_on(of_base) : of_base;
}

pb::StoredMatrix patched_matrix(store::Store& store, const Submission& submission, const pb::Job& base) {
  check_patch(submission.patch, base.n(), submission.shape.n).value();
  const matrix::NewPatch patch = patch_of(submission, base.matrix().dtype());
  if (std::ssize(submission.patch_parts) != patch.parts.count()) {
    throw Failure(error(Code::invalid, "patch_parts must have {} digests, and it has {}", patch.parts.count(),
                        submission.patch_parts.size()));
  }
  auto listings = capture([&] { return matrix::read_listings(store, base.matrix()); });
  if (!listings && listings.error().code == Code::not_found) {
    throw Failure(error(
        Code::not_found,
        "a patch of the matrix of job {} is no longer in the store; submit it again with A.npy", base.id()));
  }
  pb::StoredMatrix made = patch.laid_over(base.matrix(), base.n(), std::move(listings).value(),
                                          patch_number(submission.job_id, submission.upload));
  assign(made.mutable_patched()->mutable_lenders(), lenders_after(base, submission.job_id));
  // The base's entries keep their error, but what was stated of them does not vouch for the new matrix.
  double of_base = job::entry_errors_of(base).of_matrix;
  if (submission.options.has_entry_error()) of_base = std::min(of_base, rounding_of(made));  // it is restated
  made.set_rounding(std::max(of_base, submission.matrix_rounding.value_or(0)));
  made.clear_float32();
  made.clear_entry_error();
  return made;
}

// Its rows and its columns may each have been printed, and so may only some of either.
void count_digits_of_patch(store::Store& store, const Submission& submission, pb::StoredMatrix& patched) {
  constexpr Index kStretch = 1 << 16, kMostParts = 4, kMostStretchesOfPart = 4;
  if (submission.patch_parts.empty()) return;
  const pb::MatrixPatch& patch = *patched.patched().patches().rbegin();
  const std::string bucket = matrix::listing_block(patched, patch).bucket;
  const PatchParts parts = parts_of(patch, patched.dtype());
  for (const PatchParts::Side& side : {parts.of_rows(), parts.of_cols()}) {
    for (const Index k : spread_over(side.end_part() - side.first_part, kMostParts)) {
      const Index index = side.first_part + k;
      const Result<Buffer> part = store.get({bucket, index, submission.patch_parts.at(index)});
      if (!part) throw Failure({Code::unavailable, part.error().message});
      const auto numbers = part->as<const double>();
      const Index count = std::ssize(numbers), stretches = ceil_div(count, kStretch);
      double shown = patched.rounding();
      offload(Lane::io, [&] {
        for (const Index i : spread_over(stretches, kMostStretchesOfPart)) {
          const auto some = numbers.subspan(i * count / stretches, count / stretches);
          shown = std::max(shown, numeric::rounding_of_entries(some).of_most);
        }
      });
      patched.set_rounding(shown);
    }
  }
}

Buffer listing_of(const Submission& submission) {
  return Buffer::copy_of(patch_of(submission).listing.SerializeAsString());
}

}  // namespace farsolve::node
