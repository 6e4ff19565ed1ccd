#pragma once

#include "job/coordinator/dense/distributed_factors.hpp"
#include "job/coordinator/dense/plan.hpp"
#include "job/coordinator/dense/progress_tracker.hpp"
#include "job/coordinator/epoch/epoch_run.hpp"
#include "job/coordinator/record/time_left.hpp"

namespace farsolve::job {

// An epoch of a dense attempt: load the tiles, factor them where they lie, and refine.
class DenseRun final : public EpochRun {
 public:
  // Starts the `fresh` attempt, or else resumes the one in progress.
  static std::unique_ptr<EpochRun> begin(const EpochContext& context,
                                         const std::optional<pb::Attempt>& fresh);
  // Starts an attempt with an earlier job's factors, if enough of them are left.
  static bool adopt(JobJournal& job_journal, const wire::FoundFactors& found);
  static void describe_checkpoint(JobJournal& job_journal, wire::Fence& fence);

  DenseRun(const EpochContext& context, const std::optional<lu::Placement>& fresh);
  Index first_step() const override { return plan_.log.steps(); }

 private:
  Ending work() override;
  wire::Poll next_poll(WorkerId worker) const override { return tracker_.next_poll(worker); }
  void on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) override;
  void update_progress() override;
  bool are_factors_negative() override { return system_.is_negative(tracker_.log()); }
  Status commit() override { return log_.commit(tracker_.log()); }
  void complete_checkpoint() override;

  wire::Prepare common_plan() const;
  std::vector<wire::TileState> prepare();
  std::optional<AttemptFailure> load(const std::vector<wire::TileState>& restarted);
  const numeric::Scaling& scaling();  // of the tiles
  std::optional<Ending> factor(const std::vector<wire::TileState>& restarted);
  Ending factor_and_refine(const std::vector<wire::TileState>& restarted);
  AttemptFailure get_ready_to_refine();
  std::optional<AttemptFailure> doom() const;
  Ending refine();

  DenseLog log_;
  const Plan plan_;
  ProgressTracker tracker_;
  ProgressClock progress_clock_;
  LoadBalancer load_balancer_;
  DistributedFactors system_;
  bool fetched_ = false;  // the right-hand sides
  bool gathered_ = false;
  Signal got_ready_;  // for each of those two
  Seconds set_up_{};  // from the epoch's beginning until the workers were prepared
};

}  // namespace farsolve::job
