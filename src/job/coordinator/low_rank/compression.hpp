#pragma once

#include "job/coordinator/low_rank/plan.hpp"
#include "job/passes/distributed_matrix.hpp"
#include "job/protocol/attempt_failure.hpp"

namespace farsolve::job::low_rank {

// The coordinator's side of compressing A, in one epoch. All arguments must outlive it.
class Compression {
 public:
  Compression(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group,
              DistributedMatrix& matrix, const RecoveredState& recovered);

  // Gives every worker the analysis. If the strips are `needed`, has those compressed that nobody holds.
  std::optional<AttemptFailure> run(const Tiling& tiling, const Buffer& encoded_analysis, bool needed);
  // By strip: the workers that serve its tiles. Empty unless they were needed.
  const Holders& holders() const { return holders_; }
  // Whether every strip can be had without the workers that are lost.
  bool survives() const;

 private:
  wire::Compressed ask_to_compress(const wire::Compress& common, const Buffer& encoded_analysis);

  const Services& services_;
  JobJournal& job_journal_;
  WorkerGroup& worker_group_;
  DistributedMatrix& matrix_;
  const RecoveredState& recovered_;
  Holders holders_;
};

}  // namespace farsolve::job::low_rank
