#pragma once

#include "job/coordinator/record/job_journal.hpp"
#include "lu/dense/layout/panel_log.hpp"

namespace farsolve::job {

// The log of a dense attempt in progress: its layout, and then the winners of the steps that are committed.
class DenseLog {
 public:
  explicit DenseLog(JobJournal& job_journal);
  DenseLog(const DenseLog&) = delete;

  const lu::Layout& layout() const { return layout_; }
  const lu::PanelLog& checkpoint() const { return checkpoint_; }
  // Saves the record, and moves the checkpoint towards the end of `log`. Safe to repeat after a failure.
  Status commit(const lu::PanelLog& log);

 private:
  JobJournal& job_journal_;
  const lu::Layout layout_;
  lu::PanelLog checkpoint_;
};

}  // namespace farsolve::job
