#pragma once

#include "job/coordinator/low_rank/fine_placement.hpp"
#include "job/coordinator/low_rank/plan.hpp"
#include "job/passes/distributed_matrix.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "job/protocol/fine_layout.hpp"

namespace farsolve::job::low_rank {

// The coordinator's side of compressing A, in one epoch. Each strip has a compressor, and a twin at another
// site that copies its rough tiles. If the compressor is lost or late, the twin compresses the strip by
// itself. All arguments must outlive it.
class Compression {
 public:
  Compression(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group,
              DistributedMatrix& matrix, const Checkpoint& checkpoint, const RecoveredState& recovered);

  // Sets the sketches' width and the fine copy's tolerance, for a new attempt.
  static void plan(const Settings& settings, const pb::Job& job, pb::Attempt& attempt);

  // Of two workers with as many strips, the quicker gets the next.
  void set_paces(std::vector<double> paces) { paces_ = std::move(paces); }
  // By strip, in a new attempt with so many.
  Holders likely_holders(Index blocks) const;
  // Gives every worker the analysis. If the strips are `needed`, returns once each has a holder. The twins'
  // copies follow in the background.
  std::optional<AttemptFailure> run(const Tiling& tiling, bool needed);
  // Waits until only a few of the strips that are needed are left, and returns about the bytes of all.
  Bytes await_most_strips();
  // Lets the fine copy's tiles move to their patches, in the background. That keeps every worker busy, so it
  // is best done while the factorisation needs only a few. It may be called again.
  void fill_patches();
  // Returns once each patch that had been lost is filled, cannot be, or has taken too long.
  void await_replaced_patches();
  // Throws once a strip that is needed cannot be had, and never returns.
  [[noreturn]] void await_failure();

  // By strip: the workers that serve its tiles, or wait until they can. Empty unless they were needed.
  const Holders& holders() const { return holders_; }
  // By strip: its rough tiles' ranks. Likewise.
  std::vector<std::vector<Index>> ranks() const;
  std::vector<Index> made_strips() const;
  // Has a holder put one of those into the store. Throws Failure.
  pb::Blob save_strip(Index strip);
  // Whether every strip can be had without the workers that are lost.
  bool survives() const;
  const std::optional<FineLayout>& fine_layout() const { return fine_layout_; }

 private:
  Holders deal_strips(Index blocks, const std::set<Index>& strips, Index copies) const;
  wire::MakeStrip request_for(const Tiling& tiling, Index strip) const;
  void make_strip(const Tiling& tiling, Index strip, WorkerId holder, WorkerId compressor);
  void hedge_late_strips(const Tiling& tiling);
  void note(Index strip, const wire::MadeStrip& made);
  void hear_late_holders();
  std::optional<FineSize> fine_size() const;
  void gather_patches();
  void place_fine_copy(const Tiling& tiling);

  const Services& services_;
  JobJournal& job_journal_;
  WorkerGroup& worker_group_;
  DistributedMatrix& matrix_;
  const Checkpoint& checkpoint_;
  const RecoveredState& recovered_;
  std::vector<double> paces_ = std::vector<double>(worker_group_.size());
  std::vector<WorkerId> main_readers_;  // by strip, of a coded matrix
  Holders holders_;
  Holders able_;                           // those of the holders that have not failed
  std::map<Index, wire::MadeStrip> made_;  // by strip
  Index entries_ = 0, given_up_ = 0;       // of those
  bool judged_ = false;                    // to compress well enough
  bool fills_patches_ = false;
  std::map<Index, Index> being_replaced_;  // by lost patch: the holders that may yet be the first to fill it
  std::optional<Error> failure_;
  std::optional<FineLayout> foreseen_layout_, fine_layout_;
  Signal changed_;
  Scope scope_;
};

}  // namespace farsolve::job::low_rank
