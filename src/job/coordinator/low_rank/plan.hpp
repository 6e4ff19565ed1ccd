#pragma once

#include "job/coordinator/low_rank/checkpoint.hpp"

namespace farsolve::job::low_rank {

// What is left of an attempt when an epoch begins: one history, and what each worker has of it.
struct RecoveredState {
  bool is_analysis_of(const wire::LowRankSurvivingState& held) const {
    return origin != 0 && held.origin() == origin && may_be_same(held.analysis_name(), analysis_name);
  }

  PanelDigest origin = 0;                                          // of the analysis, if anybody has one
  AnalysisName analysis_name = 0;                                  // likewise
  std::vector<PanelDigest> links;                                  // of the skeleton rounds
  std::vector<WorkerId> with_links;                                // all of them
  std::map<Index, std::vector<WorkerId>> outcomes, group_factors;  // by group: who has them
  History history{0};                      // of the panels. Its origin is 0 if there can be none yet
  std::vector<wire::PanelReport> reports;  // by step
  std::vector<Holdings> holdings;          // by worker
  std::map<Index, std::vector<WorkerId>> strip_holders;  // by strip: first those that have its fine tiles too
  std::map<Index, WorkerId> gatherers;                   // by strip: who has begun to compress it
  std::vector<WorkerId> with_analysis;                   // first those that know its name
};

// Takes the longest history that extends the checkpoint, and whose panels some worker has.
RecoveredState find_recovered_state(const WorkerGroup& worker_group, const Checkpoint& checkpoint,
                                    const pb::Attempt& attempt);

// With those marked that the queue has reserved for the job's team.
std::vector<lu::WorkerSlot> worker_slots_for_team(const WorkerGroup& worker_group, const pb::Job& job);

// Every step waits for the slowest reader. So where there are workers enough, those that read far more slowly
// than most should do nothing else. A pace of zero is not known.
std::vector<WorkerId> laggards(std::span<const double> paces);

// For a matrix that takes so many bytes, compressed.
TeamSize team_size(const Settings& settings, const WorkerGroup& worker_group, const pb::Attempt& attempt,
                   Bytes size);

// Of its slabs, and of its shelves from the start.
std::set<WorkerId> holders_of(const Team& team);

// Whether some holder has yet to load a column from A.
bool needs_strips(const Team& team, const RecoveredState& recovered);

// Of the work on columns up to `step`, the part that must be done again, and how many columns that is.
struct Loss {
  double share = 0;
  Index columns = 0;
};
Loss loss_of(const RecoveredState& recovered, Index step, Index columns);
}  // namespace farsolve::job::low_rank
