#include "job/protocol/stated_accuracy.hpp"

#include "core/api/accuracy.hpp"
#include "core/api/dtype.hpp"
#include "core/validation.hpp"
#include "numeric/stated_scaling.hpp"

namespace farsolve::job {

numeric::EntryErrors entry_errors_of(const pb::Job& job) {
  if (job.matrix().has_entry_error()) return {job.matrix().entry_error(), job.matrix().entry_error()};
  const numeric::EntryErrors least;
  return {
      std::max(least.of_matrix, rounding_of(job.matrix())),
      std::max(least.of_rhs, job.options().rhs_float32() ? kFloat32Rounding : job.options().rhs_rounding()),
      job.matrix().looks_rounded()};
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
