#pragma once

#include <map>

#include "job/coordinator/record/job_journal.hpp"
#include "job/group/worker_group.hpp"
#include "job/protocol/low_rank_wire.hpp"

namespace farsolve::job::low_rank {

// The checkpoint of a low-rank attempt: the analysis and the first panels, L and U, once they are in the
// protected store and the job's log says so. A whole team is only a minority, so nothing less would do.
class Checkpoint {
 public:
  Checkpoint(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group);

  const std::optional<pb::Blob>& analysis() const { return analysis_; }
  PanelDigest origin() const { return origin_; }
  const std::vector<wire::SavedPanel>& panels() const { return panels_; }
  Index steps() const { return std::ssize(panels_); }

  // Has workers save the panels as `history` gains them. `grown` tells of that. Returns once all are saved.
  void save_all(const Buffer& analysis, const Team& team, const History& history, Signal& grown);
  // Saves the record, and logs what has been saved since. Safe to repeat after a failure.
  Status commit();
  // For how long the oldest panel that is not logged has been known, unless the store is failing.
  Seconds lag() const;

 private:
  template <class Put>
  auto until_saved(const Put& put);
  void add(const wire::LowRankEntry& entry);
  void save_index();

  const Services& services_;
  JobJournal& job_journal_;
  WorkerGroup& worker_group_;
  std::optional<pb::Blob> analysis_;
  PanelDigest origin_ = 0;
  std::vector<wire::SavedPanel> panels_;
  wire::LowRankEntry unlogged_analysis_;
  std::map<Index, wire::SavedPanel> unlogged_;
  std::map<Index, Instant> known_since_;  // of the panels that are being saved
  bool failing_ = false;
};

}  // namespace farsolve::job::low_rank
