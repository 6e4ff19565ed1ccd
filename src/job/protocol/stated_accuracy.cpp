#include "job/protocol/stated_accuracy.hpp"

#include <fmt/ranges.h>

#include "core/api/accuracy.hpp"
#include "core/api/dtype.hpp"
#include "core/digest.hpp"
#include "core/validation.hpp"
#include "numeric/stated_scaling.hpp"

namespace farsolve::job {

numeric::EntryErrors entry_errors_of(const pb::Job& job) {
  using numeric::Scrutiny;
  constexpr double kExact = 1e-15;
  const pb::StoredMatrix& matrix = job.matrix();
  const pb::JobOptions& options = job.options();
  const double stated = matrix.has_entry_error() ? matrix.entry_error() : numeric::EntryErrors().of_matrix;
  const bool is_exact = matrix.has_entry_error() && stated <= kExact;
  numeric::EntryErrors errors{stated, stated, Scrutiny::none};
  if (!is_exact) {
    errors.of_matrix = std::max(stated, rounding_of(matrix));
    errors.scrutiny =
        matrix.looks_rounded() || matrix.has_computed() ? Scrutiny::short_numbers : Scrutiny::usual;
  }
  errors.rhs_is_vouched_for = is_exact && options.has_entry_error();
  if (!errors.rhs_is_vouched_for)
    errors.of_rhs = std::max(stated, options.rhs_float32() ? kFloat32Rounding : options.rhs_rounding());
  return errors;
}

void copy_entry_errors(const pb::Job& from, pb::Job& to) {
  pb::StoredMatrix& matrix = *to.mutable_matrix();
  pb::JobOptions& options = *to.mutable_options();
  const numeric::EntryErrors errors = entry_errors_of(from);
  matrix.set_rounding(errors.of_matrix);
  matrix.set_looks_rounded(errors.scrutiny == numeric::Scrutiny::short_numbers);
  options.set_rhs_rounding(errors.of_rhs);
  if (errors.rhs_is_vouched_for) options.set_entry_error(from.options().entry_error());
  if (from.matrix().has_entry_error()) matrix.set_entry_error(from.matrix().entry_error());
}

double reported_entry_error(const pb::Job& job) {
  const pb::Accuracy& accuracy = job.accuracy();
  // Up to data format 3, a verdict left no record of it, and a stated error was taken as it stood.
  if (accuracy.condition_estimate() > 0 && accuracy.judged_entry_error() == 0 &&
      job.matrix().has_entry_error())
    return job.matrix().entry_error();
  return std::max(entry_errors_of(job).of_matrix, accuracy.shown_entry_error());
}

std::uint64_t seed_of(const pb::Job& job) {
  const pb::StoredMatrix& matrix = job.matrix();
  // The digests of slabs are keyed by the job's id.
  const std::string stored = matrix.has_coding()
                                 ? std::to_string(job.n())
                                 : fmt::format("{}", fmt::join(matrix.manifest().digests(), ""));
  return checksum(fmt::format("{}{}{}{}", stored, fmt::join(matrix.computed().file().digests(), ""),
                              matrix.computed().parameter(), matrix.patched().identity()));
}

std::vector<double> read_scales(store::Store& store, const pb::Job& job) {
  const Bytes size = job.n() * entry_bytes(job.dtype()), start = job.rhs().size() - size;
  validate(job.has_scales() && size > 0 && start >= size && start % size == 0 &&
               job.rhs().digests_size() == ceil_div(job.rhs().size(), store::kBlobBlockSize),
           "the scales follow b");
  const Bytes skipped = start % store::kBlobBlockSize;
  const Buffer blocks = Buffer::allocate(skipped + size);
  store.read_blob(job.rhs(), start / store::kBlobBlockSize, blocks).value();
  const auto numbers = blocks.as<const double>().subspan(skipped / kNumberBytes);
  std::vector<double> scales;
  for (Index j = 0; j < job.n(); ++j) scales.push_back(numbers[j * numbers_per_entry(job.dtype())]);
  return scales;
}

std::vector<int> read_size_exponents(store::Store& store, const pb::Job& job) {
  return job.has_scales() ? numeric::size_exponents_of(read_scales(store, job)) : std::vector<int>(job.n());
}

}  // namespace farsolve::job
