#pragma once

#include "job/coordinator/epoch/epoch_run.hpp"
#include "job/coordinator/low_rank/compression.hpp"
#include "job/worker/low_rank/distributed_factors.hpp"

namespace farsolve::job::low_rank {

// An epoch of a low-rank attempt: order, compress, factor on a team, and refine.
class Run final : public EpochRun {
 public:
  // As for DenseRun.
  static std::unique_ptr<EpochRun> begin(const EpochContext& context,
                                         const std::optional<pb::Attempt>& fresh);
  static bool adopt(JobJournal& job_journal, const wire::FoundFactors& found);

  explicit Run(const EpochContext& context);
  Index first_step() const override { return recovered_.history.steps(); }

 private:
  Ending work() override;
  wire::Poll next_poll(WorkerId worker) const override;
  void on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) override;
  bool carry_on(const Fault& fault) override;
  void update_progress() override;
  Status commit() override { return checkpoint_.commit(); }

  Ending solve();
  void prepare(const std::vector<std::vector<wire::StoredBlock>>& parts);
  void record_recovery(const Fault& fault, Index step_before);
  std::optional<AttemptFailure> obtain_analysis();
  std::optional<AttemptFailure> compress();
  Team plan_team();
  void start_team();
  Ending factor_and_refine();
  void estimate_time_left();
  AttemptFailure await_attempt_failure();
  void record(const wire::PanelReport& report);
  [[noreturn]] void settle_disagreement(const std::string& what);
  bool lacks_workers() const;
  void note_shortage(const std::string& worker, bool crowded);
  const Tiling& tiling() const { return carried_.analysis->tiling; }
  bool finished() const { return team_ && history_.steps() == tiling().blocks(); }

  Checkpoint checkpoint_;
  const RecoveredState recovered_;
  History history_;
  Compression compression_;
  std::map<Index, wire::PanelReport> reports_;  // by step
  Buffer encoded_analysis_;
  std::optional<Team> team_;
  std::optional<DistributedFactors> factors_;

  const pb::Traffic traffic_before_;
  const Instant began_ = now();
  const bool began_short_of_workers_ = lacks_workers();
  std::vector<wire::PollReply> poll_replies_;
  std::vector<Index> known_panels_;  // by worker
  lu::Growth growth_;
  std::optional<Index> disagreement_at_;
  std::optional<AttemptFailure> attempt_failure_;
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
