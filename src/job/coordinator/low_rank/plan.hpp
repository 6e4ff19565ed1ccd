#pragma once

#include "job/coordinator/low_rank/checkpoint.hpp"

namespace farsolve::job::low_rank {

// What is left of an attempt when an epoch begins: one history, and what each worker has of it.
struct RecoveredState {
  History history{0};                                    // its origin is 0 if nobody has an analysis
  std::vector<wire::PanelReport> reports;                // by step
  std::vector<Holdings> holdings;                        // by worker
  std::map<Index, std::vector<WorkerId>> strip_holders;  // by strip: first those that have its fine tiles too
  std::map<Index, WorkerId> gatherers;                   // by strip: who has begun to compress it
  std::vector<WorkerId> with_analysis;
};

// Takes the longest history that extends the checkpoint, and whose panels some worker has.
RecoveredState find_recovered_state(const WorkerGroup& worker_group, const Checkpoint& checkpoint);

// With those marked that the queue has reserved for the job's team.
std::vector<lu::WorkerSlot> worker_slots_for_team(const WorkerGroup& worker_group, const pb::Job& job);

TeamSize team_size(const Settings& settings, const WorkerGroup& worker_group, const pb::Attempt& attempt);

// Whether some holder has yet to load a column from A.
bool needs_strips(const Team& team, const RecoveredState& recovered);

// Of the work on columns up to `step`, the part that must be done again, and how many columns that is.
struct Loss {
  double share = 0;
  Index columns = 0;
};
Loss loss_of(const RecoveredState& recovered, Index step, Index columns);

}  // namespace farsolve::job::low_rank
