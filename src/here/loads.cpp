#include "here/loads.hpp"

#include "client/rows/complex_rows.hpp"
#include "core/api/parts.hpp"
#include "job/coordinator/epoch/saved_batches.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "job/protocol/stated_accuracy.hpp"

namespace farsolve::here {
namespace {

constexpr Index kMemoryPerBatch = 8;
// A wider batch is no quicker.
constexpr Index kMostInBatch = 1024;

}  // namespace

template <numeric::Entry E>
Loads<E>::Loads(const client::RowSource& b, const pb::Job& job) {
  const client::ComplexRows as_complex(b);
  const client::RowSource& source = job.dtype() == pb::COMPLEX128 ? as_complex : b;
  const numeric::Matrix<E> by_rows(job.rhs_count() * job::columns_per_rhs(job), job.n());
  const auto numbers = by_rows.buffer().template as<double>();
  source.read(0, numbers);
  check_finite("b", b.cols(), 0, numbers, job.dtype()).value();
  b_ = numeric::transposed<E>(by_rows);
  x_ = numeric::Matrix<E>(b_.rows, b_.cols);
}

template <numeric::Entry E>
numeric::Findings Loads<E>::solve(numeric::RemoteSystem<E> system, const pb::Job& job, Bytes memory) {
  const Bytes room = memory / kMemoryPerBatch;
  const Index most =
      std::clamp<Index>(room / job::memory_per_rhs(job, *job.attempts().rbegin()), 1, kMostInBatch);
  const Index all = job.rhs_count(), count = ceil_div(all, ceil_div(all, most));
  const Index width = system.columns_per_rhs = job::columns_per_rhs(job);
  system.entry_errors = job::entry_errors_of(job);
  system.direction_bytes = std::max(system.direction_bytes, room / 2);
  numeric::Findings worst{numeric::Verdict::solved};
  for (; system.first_rhs < all; system.first_rhs += count) {
    const auto batch = [&](numeric::View<E> of) {
      return of.clipped(0, system.first_rhs * width, numeric::kAll, count * width);
    };
    const numeric::Answer<E> answer = numeric::find_answer(system, batch(b_));
    if (answer.verdict != numeric::Verdict::solved) return answer;
    numeric::copy<E>(answer.x, batch(x_));
    worst = job::worst_of(worst, answer);
    system.certificate = worst.certificate();
  }
  return worst;
}

template <numeric::Entry E>
client::RowsInMemory Loads<E>::x(const pb::Job& job) const {
  client::RowsInMemory x(job.n(), job.rhs_count(), job.rhs_is_vector(), job.dtype());
  numeric::transpose<E>(x_, {reinterpret_cast<E*>(x.numbers().data()), x_.cols, x_.rows, x_.cols});
  return x;
}

template class Loads<double>;
template class Loads<numeric::Complex>;

}  // namespace farsolve::here
