#pragma once

#include "job/coordinator/low_rank/plan.hpp"
#include "job/passes/distributed_matrix.hpp"

namespace farsolve::job::low_rank {

// Gives the analysis to every worker of an epoch. Only what a worker itself is to do waits until it has it.
class AnalysisSharing {
 public:
  AnalysisSharing(WorkerGroup& worker_group, DistributedMatrix& matrix, Epoch epoch,
                  const RecoveredState& recovered)
      : worker_group_(worker_group), matrix_(matrix), epoch_(epoch), recovered_(recovered) {}

  // One that had it at the roll call may have restarted since, and others would wait for it for ever. It is
  // asked `if_it_still_has_it`. Starting the rounds or the team asks that too.
  void begin(const Buffer& encoded, bool if_it_still_has_it);
  // Or until it is lost.
  void await_adoption_by(WorkerId worker);
  [[noreturn]] void await_failure();

 private:
  void give(WorkerId worker, const Buffer& encoded, const BroadcastTree* tree, bool if_it_still_has_it);

  WorkerGroup& worker_group_;
  DistributedMatrix& matrix_;
  const Epoch epoch_;
  const RecoveredState& recovered_;
  std::optional<BroadcastTree> tree_;
  std::set<WorkerId> done_;
  Status status_;
  Signal changed_;
  Scope scope_;
};

}  // namespace farsolve::job::low_rank
