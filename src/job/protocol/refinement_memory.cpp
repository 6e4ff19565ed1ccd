#include "job/protocol/refinement_memory.hpp"

#include <algorithm>

#include "core/api/dtype.hpp"
#include "core/probe.hpp"
#include "core/runtime/memory_ledger.hpp"
#include "scheduler/borrowing.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job {
namespace {

// c, y, the best y, the residual and the correction, and their copies on the way to and from the workers.
constexpr Index kWorkingVectors = 16;
constexpr Bytes kBytesPerHistory = 4 * kKiB;  // of the steps' errors, however short the vectors are

// Parts of a worker's memory: for all batches together, and for one job's b.
constexpr Index kMemoryPerCapacity = 6, kMemoryPerResidentRhs = 64;
// Beside factors and batches: the process, the store, and the replies that are kept for the next epoch.
constexpr Bytes kOtherMemory = 256 * kMiB;
// Every other worker holds about five copies of a batch, in its working memory.
constexpr Bytes kMostBatchBytes = 32 * kMiB;
// Short right-hand sides gain nothing from a wider batch, and their histories would take all the room.
constexpr Index kMostInBatch = 16'384;
// A batch below this part of the capacity does not wait for others, which may take minutes.
constexpr Index kCapacityPerSmallBatch = 32;

// Of a pass beyond its batch: x, its copies, both sums, and what the verdict makes of A's rows and columns.
constexpr Index kVectorsOfWidePass = 8, kMemoryPerWidePasses = 16;
// The probes of any batch take fewer.
constexpr Index kColumnsBesideBatch = 8;

// The least that refinement keeps for each right-hand side. Each is two vectors.
Index past_directions(const pb::Attempt& attempt) {
  return attempt.method() == pb::LOW_RANK ? 12 : attempt.precision() == pb::FP64 ? 0 : 4;
}

// A batch has the room of so many right-hand sides, however full its worker is. On the FP64 rung, the
// directions of one cannot hold a body's soft motions, which would then pass for free ones (journal/4975).
Index least_rhs(const pb::Attempt& attempt) { return scheduler::is_fp64_rung(attempt) ? 8 : 1; }

// The probe and the condition estimate take as much as this many right-hand sides. Low-rank factors serve
// only a matrix that the first batch has certified, so later ones need neither.
Index extra_rhs(const pb::Attempt& attempt, bool first_batch) {
  return attempt.method() != pb::LOW_RANK ? 2 : first_batch ? 3 : 0;
}

Bytes vector_size(const pb::Job& job) { return job.n() * entry_bytes(job.dtype()); }

// `all` is made with the first, and stays empty if that is.
template <class T>
void put_columns(const numeric::Matrix<T>& some, numeric::Matrix<T>& all, Index first, Index columns) {
  if (first == 0 && some.cols > 0) all = numeric::Matrix<T>::zeros(some.rows, columns);
  validate(some.cols == 0 || (some.rows == all.rows && first + some.cols <= all.cols),
           "a pass's slices fit together");
  for (Index j = 0; j < some.cols; ++j) std::copy_n(some.column(j), some.rows, all.column(first + j));
}

}  // namespace

Bytes memory_per_rhs(const pb::Job& job, const pb::Attempt& attempt) {
  return (kWorkingVectors + 2 * past_directions(attempt)) * vector_size(job) + kBytesPerHistory;
}

Bytes rhs_spill(Bytes rhs_size, Bytes memory) {
  return rhs_size > memory / kMemoryPerResidentRhs ? rhs_size : 0;
}

RefinementMemory::RefinementMemory(MemoryLedger& ledger, std::function<Bytes()> factor_bytes)
    : ledger_(ledger),
      memory_(ledger.memory()),
      capacity_(std::max<Bytes>(1, memory_ / kMemoryPerCapacity)),
      factor_bytes_(std::move(factor_bytes)),
      turns_(capacity_),
      corrections_(std::max<Bytes>(1, memory_ / scheduler::kMemoryPerCorrections)),
      wide_passes_(std::max<Bytes>(1, memory_ / kMemoryPerWidePasses)) {}

Bytes RefinementMemory::free() const { return std::min(capacity_, memory_ - factor_bytes_() - kOtherMemory); }

Semaphore::Permit RefinementMemory::charged(Semaphore::Permit turn, Bytes size) {
  return {nullptr, [turn, charge = ledger_.note(size)](void*) {}};
}

Index RefinementMemory::most_rhs(const pb::Job& job, const pb::Attempt& attempt) const {
  return std::clamp<Index>(free() / memory_per_rhs(job, attempt) - extra_rhs(attempt, false), 1,
                           kMostInBatch);
}

RefinementMemory::Grant RefinementMemory::acquire(const pb::Job& job, const pb::Attempt& attempt,
                                                  Index wanted, bool is_certified) {
  const Bytes each = memory_per_rhs(job, attempt);
  const Index extra = extra_rhs(attempt, !is_certified && wanted >= job.rhs_count());
  const Bytes room = std::max({free(), (1 + extra) * each, std::min(capacity_, least_rhs(attempt) * each)});
  const Index widest = std::clamp<Index>(kMostBatchBytes / vector_size(job), 1, kMostInBatch);
  const Index most = std::min(widest, room / each - extra);
  // A narrow last batch would cost as many passes as a full one.
  const Index count = ceil_div(wanted, ceil_div(wanted, most));

  // The directions may have some room beyond what is planned, which nobody is charged for.
  const Bytes vectors = (count + extra) * vector_size(job);
  const Bytes ample = std::max(numeric::kMostDirectionBytes * (attempt.method() == pb::LOW_RANK ? 2 : 1),
                               2 * past_directions(attempt) * vectors);
  Grant grant{.rhs_count = count, .direction_bytes = std::min(ample, room - kWorkingVectors * vectors)};
  const double share = double((count + extra) * each) / double(room);
  if (share * kCapacityPerSmallBatch > 1) grant.permit = turns_.acquire(Bytes(share * double(capacity_)));
  grant.permit = charged(grant.permit, (count + extra) * each);
  return grant;
}

template <numeric::Entry E>
void RefinementMemory::keep_within(const Grant& grant, Index columns_per_rhs,
                                   numeric::RemoteSystem<E>& system) {
  system.direction_bytes = grant.direction_bytes;
  const Index granted = grant.rhs_count * columns_per_rhs + kColumnsBesideBatch;
  const auto await_room =
      [this, granted, room = std::make_shared<std::optional<Semaphore::Permit>>()](numeric::View<const E> x) {
        if (x.cols <= granted || *room) return;
        probe("solve.made_a_wide_pass");
        room->emplace();  // a call beside this one must not wait for it to end
        const Bytes size = kVectorsOfWidePass * x.rows * x.cols * Bytes(sizeof(E));
        *room = charged(wide_passes_.acquire(size), size);
      };
  // The readers' working memory has room for a batch, so a wider pass is made in several.
  const auto most_at_once = [granted](Index rows) {
    return std::max(granted, kMostBatchBytes / (rows * Bytes(sizeof(E))));
  };
  system.multiply = [=, multiply = system.multiply](numeric::View<const E> x, numeric::Summation summation) {
    await_room(x);
    const Index most = most_at_once(x.rows);
    if (x.cols <= most) return multiply(x, summation);
    numeric::Products<E> all;
    for (Index first = 0; first < x.cols; first += most) {
      const numeric::Products<E> some = multiply(x.clipped(0, first, x.rows, most), summation);
      put_columns(some.signed_sum, all.signed_sum, first, x.cols);
      put_columns(some.absolute_sum, all.absolute_sum, first, x.cols);
      put_columns(some.remainder, all.remainder, first, x.cols);
    }
    return all;
  };
  if (!system.multiply_adjoint) return;
  system.multiply_adjoint = [=, multiply = system.multiply_adjoint](numeric::View<const E> y) {
    await_room(y);
    const Index most = most_at_once(y.rows);
    if (y.cols <= most) return multiply(y);
    numeric::Matrix<E> all;
    for (Index first = 0; first < y.cols; first += most)
      put_columns(multiply(y.clipped(0, first, y.rows, most)), all, first, y.cols);
    return all;
  };
}

template void RefinementMemory::keep_within(const Grant&, Index, numeric::RemoteSystem<double>&);
template void RefinementMemory::keep_within(const Grant&, Index, numeric::RemoteSystem<numeric::Complex>&);

}  // namespace farsolve::job
