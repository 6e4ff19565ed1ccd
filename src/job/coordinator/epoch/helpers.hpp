#pragma once

#include "job/passes/distributed_matrix.hpp"
#include "job/protocol/iterate_backup.hpp"

namespace farsolve::job {

// The workers that refine batches side by side for a coordinator, and the backups that keep their iterates.
class Helpers {
 public:
  using GetRhs = std::function<Buffer(RhsRange)>;
  // Returns whether to go on.
  using TakeBatch = std::function<bool(RhsRange, const RefinedBatch&)>;

  // `common` needs only its epoch and its history. The others must outlive it.
  Helpers(const Services& services, WorkerGroup& worker_group, const pb::Job& job,
          const DistributedMatrix& matrix, wire::RefineBatch common, std::set<WorkerId> slab_holders);

  // For a batch that the coordinator refines itself.
  Buffer earlier_iterates(RhsRange rhs_range);
  template <numeric::Entry E>
  void use_backup(numeric::RemoteSystem<E>& system, RhsRange rhs_range, const Buffer& start);

  // Leaves out the batches that no helper is left for, and all if few would work at once. Throws Failure.
  void refine(std::deque<RhsRange> batches, const numeric::Certificate& certificate, const GetRhs& get,
              const TakeBatch& take);

 private:
  // The backup takes over if the helper fails.
  struct Pair {
    std::optional<WorkerId> helper, backup;
  };

  std::vector<WorkerId> candidates() const;
  std::optional<WorkerId> take_backup(std::vector<WorkerId>& free, WorkerId of) const;
  Bytes room_for_x() const;
  std::vector<Pair> form_pairs(const std::deque<RhsRange>& batches) const;
  void spare(const std::vector<Pair>& pairs);
  std::optional<RefinedBatch> ask(const Pair& pair, RhsRange rhs_range, const Buffer& b);

  const Services& services_;
  WorkerGroup& worker_group_;
  const pb::Job& job_;
  const DistributedMatrix& matrix_;
  wire::RefineBatch common_;
  const std::set<WorkerId> slab_holders_;
  std::map<RhsRange, std::vector<WorkerId>> backups_;  // that may have iterates, the latest first
};

}  // namespace farsolve::job
