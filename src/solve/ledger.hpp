#pragma once

#include <optional>

#include "lu/panel_log.hpp"
#include "solve/solver.hpp"

namespace farsolve::solve {

// The coordinator's copy of a job's record and log during one epoch. Every write is fenced by the
// epoch. A call that throws may still have written, so the next epoch reads everything afresh.
class Ledger {
 public:
  // Begins the epoch.
  Ledger(const Services& services, const std::string& job_id, const control::Berth& berth);

  pb::Job& job() { return job_; }
  Epoch epoch() const { return job_.epoch(); }
  // Has every unfinished job that began an epoch before this one.
  std::vector<std::string> running_jobs() const;

  // The attempt in progress, if there is one, with the steps of it that are committed.
  bool has_attempt() const { return layout_.has_value(); }
  pb::Attempt& attempt() { return *job_.mutable_attempts()->rbegin(); }
  const lu::Layout& layout() const { return layout_.value(); }
  const lu::PanelLog& checkpoint() const { return checkpoint_.value(); }

  void start_attempt(const pb::Attempt& attempt, lu::Layout layout);
  // Saves the record, and moves the checkpoint towards the end of `log`. Safe to repeat after a failure.
  Status commit(const lu::PanelLog& log);
  void save();

 private:
  Status write_entry(Index sequence, const std::string& entry, Index checkpoint_step);
  Status copy_into(pb::Job& stored, Index checkpoint_step) const;

  const Services& services_;
  pb::Job job_;
  std::optional<lu::Layout> layout_;
  std::optional<lu::PanelLog> checkpoint_;
  Index entries_ = 0;
};

}  // namespace farsolve::solve
