#pragma once

#include "job/passes/distributed_matrix.hpp"
#include "job/protocol/iterate_backup.hpp"

namespace farsolve::job {

// The workers that refine batches side by side for a coordinator, and the deputies that keep their iterates.
class Helpers {
 public:
  using GetLoads = std::function<Buffer(LoadRange)>;
  // Returns whether to go on.
  using TakeBatch = std::function<bool(LoadRange, const RefinedBatch&)>;

  // `common` needs only its epoch and its history. The others must outlive it.
  Helpers(const Services& services, Crew& crew, const pb::Job& job, const SpreadInput& matrix,
          wire::RefineBatch common, std::set<WorkerId> slab_holders);

  // For a batch that the coordinator refines itself.
  Buffer earlier_iterates(LoadRange loads);
  template <numeric::Entry E>
  void use_deputy(numeric::RemoteSystem<E>& system, LoadRange loads, const Buffer& start);

  // Leaves out the batches that no helper is left for, and all if few would work at once. Throws Failure.
  void refine(std::deque<LoadRange> batches, const numeric::Certificate& certificate, const GetLoads& get,
              const TakeBatch& take);

 private:
  // The deputy takes over if the helper fails.
  struct Pair {
    std::optional<WorkerId> helper, deputy;
  };

  std::vector<WorkerId> candidates() const;
  std::optional<WorkerId> take_deputy(std::vector<WorkerId>& free, WorkerId of) const;
  Bytes room_for_x() const;
  std::vector<Pair> form_pairs(const std::deque<LoadRange>& batches) const;
  void spare(const std::vector<Pair>& pairs);
  std::optional<RefinedBatch> ask(const Pair& pair, LoadRange loads, const Buffer& b);

  const Services& services_;
  Crew& crew_;
  const pb::Job& job_;
  const SpreadInput& matrix_;
  wire::RefineBatch common_;
  const std::set<WorkerId> slab_holders_;
  std::map<LoadRange, std::vector<WorkerId>> deputies_;  // that may have iterates, the latest first
};

}  // namespace farsolve::job
