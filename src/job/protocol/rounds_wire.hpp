#pragma once

#include "farsolve/rounds.pb.h"
#include "job/protocol/low_rank_wire.hpp"
#include "job/protocol/peers.hpp"
#include "lu/skeleton/placement.hpp"
#include "lu/skeleton/tasks.hpp"

// Skeleton rounds on a cluster. rounds.cpp is their coordinator's side, and task_host.cpp a worker's.
namespace farsolve::job::low_rank {

using lu::skeleton::GroupId;
using lu::skeleton::Hosts;
using lu::skeleton::Kind;
using lu::skeleton::Level;
using lu::skeleton::Need;
using lu::skeleton::Plan;
using lu::skeleton::Results;
using lu::skeleton::TaskId;

numeric::low_rank::skeleton::Options skeleton_options(const pb::Attempt& attempt);

wire::GetResults request_for(Epoch epoch, const Need& need);
// Throws Failure.
Need need_in(const wire::GetResults& request);

// All that a triangular solve needs of an elimination, and all that is saved of it.
inline Need factors_of(GroupId id) {
  return {{Kind::elimination, id.level, id.group},
          {lu::skeleton::kDigest, lu::skeleton::kReport, lu::skeleton::kFactors}};
}

// Null unless that piece of work has been saved.
const pb::Blob* find_saved(const google::protobuf::RepeatedPtrField<wire::EarlyWork::Piece>& pieces,
                           std::uint64_t basis, Index number);
// Of a group's outcome.
inline std::uint64_t basis_of(const Plan& plan, Index number, const pb::Attempt& attempt) {
  return plan.digests().at(plan.group_at(number).level) + attempt.rounding_changes();
}
// Has the first of the `savers` that can put a group's factors, or its whole outcome, into the store. Throws
// Failure.
pb::Blob save_group(Peers& peers, Epoch epoch, std::span<const WorkerId> savers, Index number,
                    bool whole_outcome);

// The tasks that make each closed level's remaining rows into the next matrix.
std::vector<TaskId> merges_of(const Plan& plan);
// The basis and the number under which the results of one are saved.
std::pair<PanelDigest, Index> name_of_merge(const Plan& plan, TaskId task);
// Throws Failure unless one of the hosts has run it.
pb::Blob save_merge(Peers& peers, Epoch epoch, std::span<const WorkerId> hosts, TaskId task);

// The hosts of one epoch's tasks, which every worker derives alike from the same message.
class HostTable {
 public:
  // The plan may grow, and must outlive it. Throws Failure.
  HostTable(const wire::StartRounds& start, const Peers& peers, const Plan& plan);

  // The plan must know the level's matrix.
  const Hosts& of(GroupId id);
  // Those that are ready follow one another after `between`, the nearest first. A spare one is asked only
  // after a silence so long that to run the task again is quicker than to wait.
  std::vector<Candidate> candidates(GroupId id, Patience between);
  // Whether every group that the plan knows has a host that is not lost.
  bool survive();
  const Holders& strips() const { return strips_; }
  // That had the group's factors when the epoch began.
  std::vector<WorkerId> keepers(Index number) const;

 private:
  const Peers& peers_;
  const Plan& plan_;
  const Holders strips_, outcomes_, factors_;
  const bool twins_;
  const std::uint64_t lot_;
  const Patience before_spare_;
  std::vector<lu::WorkerSlot> worker_slots_;
  std::map<Index, std::vector<Hosts>> levels_;
};

}  // namespace farsolve::job::low_rank
