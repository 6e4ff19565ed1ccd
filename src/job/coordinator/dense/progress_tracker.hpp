#pragma once

#include <vector>

#include "job/coordinator/dense/dense_log.hpp"
#include "job/coordinator/dense/plan.hpp"
#include "job/coordinator/record/recoveries.hpp"
#include "job/group/worker_group.hpp"

namespace farsolve::job {

// Follows one epoch through the workers' poll replies, and keeps the job's record up to date with them.
class ProgressTracker {
 public:
  ProgressTracker(const Services& services, JobJournal& job_journal, const DenseLog& committed,
                  WorkerGroup& worker_group, const Plan& plan, Recoveries& recoveries);

  wire::Poll next_poll(WorkerId worker) const;
  void on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply);

  // The job's healthy rate is measured from here, unless the epoch has tiles to replay.
  void start_factoring(bool from_the_start);
  void include(const lu::Growth& growth) { growth_.include(growth); }
  void wait(const std::function<bool()>& condition) { changed_.wait(condition); }
  bool finished() const;
  const lu::PanelLog& log() const { return log_; }
  const lu::Growth& growth() const { return growth_; }

  // Prices what the fault cost, given the steps at which the tiles that nobody had start again.
  void record_recovery(const Fault& fault, const std::vector<wire::TileState>& restarted);
  void update_record();

 private:
  double unsaved_flops_limit() const;
  void measure_rate(double flops);

  const Services& services_;
  JobJournal& job_journal_;
  const DenseLog& committed_;
  WorkerGroup& worker_group_;
  lu::PanelLog log_;
  Recoveries& recoveries_;
  const pb::Traffic traffic_before_;
  const Index steps_before_;
  const double flops_before_;
  double total_flops_ = 0;
  std::vector<double> shares_of_limit_;  // on unsaved arithmetic, by worker
  Index holders_ = 0;
  bool across_sites_ = false;

  std::vector<wire::PollReply> poll_replies_;
  lu::Growth growth_;
  bool measuring_ = false;
  std::optional<std::pair<Instant, double>> rate_origin_;
  Instant measured_at_ = now();
  Signal changed_;
};

}  // namespace farsolve::job
