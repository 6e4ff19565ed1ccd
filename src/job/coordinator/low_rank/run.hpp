#pragma once

#include "job/coordinator/epoch/epoch_run.hpp"
#include "job/coordinator/low_rank/plan.hpp"
#include "job/worker/low_rank/distributed_factors.hpp"

namespace farsolve::job::low_rank {

// An epoch of a low-rank attempt: order, compress, factor on a team, and refine.
class Run final : public EpochRun {
 public:
  // As for DenseRun.
  static std::unique_ptr<EpochRun> begin(const EpochContext& context,
                                         const std::optional<pb::Attempt>& fresh);
  static bool adopt(Ledger& ledger, const wire::FoundFactors& found);

  explicit Run(const EpochContext& context);
  Index first_step() const override { return survivals_.history.steps(); }

 private:
  Ending work() override;
  wire::Poll next_poll(WorkerId worker) const override;
  void on_pulse(WorkerId worker, const wire::Pulse& pulse) override;
  bool carry_on(const Fault& fault) override;
  void update_progress() override;
  Status commit() override { return checkpoint_.commit(); }

  void begin_activity(const char* activity);
  Ending solve();
  void prepare(const std::vector<std::vector<wire::StoredBlock>>& parts);
  void record_recovery(const Fault& fault, Index step_before);
  std::optional<Setback> obtain_analysis();
  std::optional<Setback> compress();
  wire::Compressed ask_to_compress(const wire::Compress& common);
  void start_team();
  Ending factor_and_refine();
  void estimate_time_left();
  Setback await_setback();
  void record(const wire::PanelReport& report);
  [[noreturn]] void settle_disagreement(const std::string& what);
  const Tiling& tiling() const { return carried_.analysis->tiling; }
  bool finished() const { return team_ && history_.steps() == tiling().blocks(); }

  Checkpoint checkpoint_;
  const Survivals survivals_;
  History history_;
  std::map<Index, wire::PanelReport> reports_;  // by step
  Buffer encoded_analysis_;
  std::vector<WorkerId> compressors_;
  std::optional<Team> team_;
  std::optional<SpreadFactors> factors_;

  const pb::Traffic traffic_before_;
  const Instant began_ = now();
  std::vector<wire::Pulse> pulses_;
  std::vector<Index> known_panels_;  // by worker
  lu::Growth growth_;
  std::optional<Index> disagreement_at_;
  std::optional<Setback> setback_;
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
