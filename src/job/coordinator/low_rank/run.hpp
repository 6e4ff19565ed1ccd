#pragma once

#include "job/coordinator/epoch/epoch_run.hpp"
#include "job/coordinator/low_rank/analysis_sharing.hpp"
#include "job/coordinator/low_rank/compression.hpp"
#include "job/coordinator/low_rank/part_mender.hpp"
#include "job/coordinator/low_rank/rounds.hpp"
#include "job/worker/low_rank/distributed_factors.hpp"

namespace farsolve::job::low_rank {

// An epoch of a low-rank attempt: order, compress, run the skeleton rounds, factor what is left on a team,
// and refine.
class Run final : public EpochRun {
 public:
  // As for DenseRun.
  static std::unique_ptr<EpochRun> begin(const EpochContext& context,
                                         const std::optional<pb::Attempt>& fresh);
  static bool adopt(JobJournal& job_journal, const wire::FoundFactors& found);
  // After a failure that keeps the tiles: starts the next attempt, if it can use them.
  static void pass_on_tiles(JobJournal& job_journal, const std::optional<pb::Attempt>& next);

  explicit Run(const EpochContext& context);
  Index first_step() const override { return recovered_.history.steps(); }

 private:
  Ending work() override;
  wire::Poll next_poll(WorkerId worker) const override;
  void on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) override;
  bool carry_on(const Fault& fault) override;
  void update_progress() override;
  bool are_factors_negative() override { return factors_->is_negative(); }
  Status commit() override { return checkpoint_.commit(); }

  void prepare(const std::vector<std::vector<wire::StoredBlock>>& parts);
  void tell(WorkerId worker, const auto& request, Index tries = 1);
  void record_recovery(const Fault& fault, const pb::Progress& before);
  Ending solve();
  std::optional<AttemptFailure> obtain_analysis();
  std::vector<double> spare_laggards();
  std::optional<AttemptFailure> compress();
  void do_without_rounds(std::string_view since_they);
  void start_rounds();
  Ending factor_with_rounds();
  Ending factor_on_team();
  bool may_give_way() const;  // to the FP64 rung
  TeamSize team_size() const;
  Team plan_team();
  void start_team();
  void await_panels();
  Ending refine();
  void log_time(std::string_view of, bool did_work = true);
  double factored(Index steps, Index rounds) const;
  void estimate_time_left();

  void save_early_work();
  std::vector<std::function<wire::EarlyWork()>> unsaved_early_work();
  bool awaits_early_saves() const;
  void count_early_work();
  Seconds write_off_early_work(const Fault& fault);
  static AttemptFailure lost_checkpoint();
  AttemptFailure other_skeletons() const;
  AttemptFailure await_attempt_failure();
  void record(const wire::PanelReport& report);
  [[noreturn]] void settle_disagreement(const std::string& what);
  bool may_need_tiles() const;
  double absent_share() const;
  AttemptFailure shortage_of(WorkerId worker) const;
  std::optional<AttemptFailure> await_shortage_for_copy();
  const Tiling& tiling() const { return carried_.analysis->tiling; }
  const Plan* plan() const { return rounds_ ? &rounds_->plan() : nullptr; }
  // Of the matrix that the team factors.
  const Tiling& ring_tiling() const { return rounds_ ? *rounds_->plan().root() : tiling(); }
  Bytes ring_bytes() const {
    return rounds_ ? rounds_->root_bytes() : job_journal_.attempt().compressed_bytes();
  }
  bool finished() const { return team_ && history_.steps() == ring_tiling().blocks(); }

  Checkpoint checkpoint_;
  const RecoveredState recovered_;
  History history_;
  Compression compression_;
  AnalysisSharing sharing_{worker_group_, matrix_, job_journal_.epoch(), recovered_};
  PartMender part_mender_{services_, job_journal_, worker_group_, matrix_, carried_.exclusions};
  std::map<Index, wire::PanelReport> reports_;  // by step
  Buffer encoded_analysis_;
  bool compressed_ = false;
  std::optional<Rounds> rounds_;
  std::optional<wire::StartRounds> start_of_rounds_;
  std::optional<Team> team_;
  std::optional<DistributedFactors> factors_;

  const pb::Traffic traffic_before_;
  const Index recovered_rounds_ = job_journal_.attempt().skeleton_rounds();
  const Instant began_ = now();
  Instant last_logged_ = began_;
  Instant counted_until_ = began_;
  std::optional<Instant> saving_since_;  // the early work that the latest look has found
  Instant last_saved_ = began_;
  const double absent_at_first_ = absent_share();
  std::vector<wire::PollReply> poll_replies_;
  std::vector<Index> known_panels_;  // by worker
  lu::Growth growth_;
  std::optional<Index> disagreement_at_;
  std::optional<AttemptFailure> attempt_failure_;
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
