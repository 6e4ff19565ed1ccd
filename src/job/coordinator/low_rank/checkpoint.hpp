#pragma once

#include <map>

#include "job/coordinator/record/job_journal.hpp"
#include "job/group/worker_group.hpp"
#include "job/protocol/rounds_wire.hpp"

namespace farsolve::job::low_rank {

// The checkpoint of a low-rank attempt: the analysis, the factors of any skeleton rounds, and the first
// panels, L and U, once they are in the protected store and the job's log says so. A whole team is only a
// minority, so nothing less would do.
class Checkpoint {
 public:
  Checkpoint(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group);

  // What the panels follow on.
  struct Head {
    Buffer analysis;
    PanelDigest origin;
    const Plan* rounds;  // or null
    std::function<pb::Blob(Index number)> save_group;
  };

  // As it was saved: empty until it is, and without panels.
  const wire::LowRankEntry& head() const { return head_; }
  const std::vector<wire::SavedPanel>& panels() const { return panels_; }
  Index steps() const { return std::ssize(panels_); }
  // What is logged of the work before the panels, and what is to be.
  const wire::EarlyWork& early() const { return early_; }
  void add_early(const wire::EarlyWork& more) { early_.MergeFrom(more), unlogged_early_.push_back(more); }

  // Has workers save the panels as `history` gains them. `grown` tells of that. Returns once all are saved.
  void save_all(const Head& head, const Team& team, const History& history, Signal& grown);
  // Saves the record, and logs what has been saved since. Safe to repeat after a failure.
  Status commit();
  // For how long the oldest panel that is not logged has been known, unless the store is failing.
  Seconds lag() const;

 private:
  template <class Put>
  auto until_saved(const Put& put);
  void add(const wire::LowRankEntry& entry);
  pb::Blob save(const Buffer& bytes);
  void save_head(const Head& head);
  void save_index();

  const Services& services_;
  JobJournal& job_journal_;
  WorkerGroup& worker_group_;
  wire::LowRankEntry head_;
  std::vector<wire::SavedPanel> panels_;
  wire::LowRankEntry unlogged_head_;
  wire::EarlyWork early_;
  std::vector<wire::EarlyWork> unlogged_early_;
  std::map<Index, wire::SavedPanel> unlogged_;
  std::map<Index, Instant> known_since_;  // of the panels that are being saved
  bool failing_ = false;
};

}  // namespace farsolve::job::low_rank
