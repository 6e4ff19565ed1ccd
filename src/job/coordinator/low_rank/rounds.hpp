#pragma once

#include "job/coordinator/low_rank/plan.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "job/protocol/rounds_wire.hpp"

namespace farsolve::job::low_rank {

// The coordinator's side of an attempt's skeleton rounds, in one epoch. It plans each level and asks for all
// its eliminations at once. The workers then wait only for their neighbours. Calls throw Failure.
class Rounds {
 public:
  // Takes up the links that are left of the attempt. All but the tiling must outlive it.
  Rounds(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group,
         const Checkpoint& checkpoint, const RecoveredState& recovered, const Tiling& tiling);

  const Plan& plan() const { return plan_; }
  // Whether some task has yet to run, or to run again.
  bool need_strips() const;
  // Whether every worker has room for its share of the tasks, if A is compressed to this size.
  bool fit(Bytes compressed) const;
  // What the workers must be told before run(). `strips` may be empty unless they are needed.
  wire::StartRounds start(const Holders& strips, Bytes compressed);
  // Until the root is known, from the `ranks` of each strip's tiles. Returns false as soon as it is clear
  // that the first level eliminates too little. Throws conflict if a task has given two different results.
  // Most workers are idle once a later level has its matrix, and has run a round.
  bool run(const std::vector<std::vector<Index>>& ranks, const std::function<void()>& once_most_are_idle);
  // Whether every task can still be run, given the strips.
  bool survive() { return !hosts_ || hosts_->survive(); }

  // Adds the holders of the factors to a team for the root.
  void place_shelves(TeamSize size, Team& team) const;
  // About.
  Bytes root_bytes() const;
  // The groups that have been eliminated, and who can save one.
  const std::set<Index>& eliminated() const { return eliminated_; }
  std::vector<WorkerId> savers_of(Index number);
  // None before start().
  std::vector<WorkerId> hosts_of(GroupId id);

 private:
  using Contacts = numeric::low_rank::skeleton::Contacts;
  using Reports = std::vector<std::optional<lu::skeleton::Report>>;

  lu::skeleton::Report report_of(GroupId id);
  void add_link(const Buffer& link);
  void publish(Index number);
  bool eliminate(Index level, Reports& reports, const std::function<void()>& round_ended);
  void close(Index level, const Reports& reports, Contacts& contacts);

  const Services& services_;
  JobJournal& job_journal_;
  WorkerGroup& worker_group_;
  const Checkpoint& checkpoint_;
  const RecoveredState& recovered_;
  const std::vector<Index> starts_;
  Plan plan_;
  Holders keepers_;  // of each group's factors
  std::set<Index> eliminated_;
  std::optional<HostTable> hosts_;
};

}  // namespace farsolve::job::low_rank
