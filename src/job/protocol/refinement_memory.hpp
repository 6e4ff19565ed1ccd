#pragma once

#include <functional>

#include "core/runtime/fiber.hpp"
#include "farsolve/job.pb.h"
#include "numeric/system/remote_system.hpp"

namespace farsolve {
class MemoryLedger;
}  // namespace farsolve

// What refinement takes of a coordinator's memory, however many right-hand sides and jobs it has.
namespace farsolve::job {

// For one right-hand side of a batch. The width of every batch follows from it.
Bytes memory_per_rhs(const pb::Job& job, const pb::Attempt& attempt);

// What b and x take of the disk of a coordinator with so much memory. Small ones take none.
Bytes rhs_spill(Bytes rhs_size, Bytes memory);

// One in every worker. The batches of all the jobs that it coordinates take turns in it, and are
// charged to the ledger.
class RefinementMemory {
 public:
  struct Grant {
    Index rhs_count;
    Bytes direction_bytes;  // for the past directions of them all
    Semaphore::Permit permit;
  };

  // `factor_bytes` says how much of the worker's memory its tiles and slabs need at the moment.
  RefinementMemory(MemoryLedger& ledger, std::function<Bytes()> factor_bytes);

  // That a batch after the first may have.
  Index most_rhs(const pb::Job& job, const pb::Attempt& attempt) const;
  // Waits for room for one right-hand side or more, up to `wanted`. With a certificate, none needs a probe.
  Grant acquire(const pb::Job& job, const pb::Attempt& attempt, Index wanted, bool is_certified = false);
  // Has one batch's system keep to its grant. The verdict may make passes far wider than the batch. Those
  // wait for room of their own, which is given back with the last copy of the system.
  template <numeric::Entry E>
  void keep_within(const Grant& grant, Index columns_per_rhs, numeric::RemoteSystem<E>& system);
  // Waits for room to correct borrowed factors. That is apart from the batches', and comes first.
  Semaphore::Permit acquire_for_correction(Bytes size) { return charged(corrections_.acquire(size), size); }

 private:
  Bytes free() const;
  Semaphore::Permit charged(Semaphore::Permit turn, Bytes size);

  MemoryLedger& ledger_;
  const Bytes memory_, capacity_;
  const std::function<Bytes()> factor_bytes_;
  Semaphore turns_, corrections_, wide_passes_;
};

}  // namespace farsolve::job
