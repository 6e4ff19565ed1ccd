#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/runtime/log.hpp"
#include "job/group/worker_group.hpp"

namespace farsolve::job {

// The workers' paces relative to each other, by name, as a job last measured them.
using Paces = std::map<std::string, double>;

// The worker group's slots with those paces, or else with the ones that the workers remember from earlier
// jobs.
std::vector<lu::WorkerSlot> paced_worker_slots(const pb::Job& job, const WorkerGroup& worker_group,
                                               const Paces& paces);

// Measures how fast each worker updates its tiles, and tells when moving tiles would pay.
class LoadBalancer {
 public:
  LoadBalancer(const WorkerGroup& worker_group, const lu::Layout& layout, lu::Placement placement,
               Bytes scalar_bytes, double least_gain, JobLog log);

  void on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply);
  // Waits until it would. `step` tells how far the job is. Each earlier move doubles the evidence needed.
  // `set_up` is what it took to begin this epoch, and so will take to begin another.
  Paces wait_for_imbalance(const std::function<Index()>& step, Index earlier_moves, Seconds set_up);

 private:
  struct Work {
    double flops = 0;
    double seconds = 0;
  };

  // The time that is left with and without a move, and what the move itself takes.
  struct Prospect {
    double staying_s;
    double moved_s;
    double cost_s;
  };

  // Sets the slots' paces, and returns the median thread's flops a second. Nothing if most workers idled.
  std::optional<double> measure_paces(const std::vector<Work>& before, Seconds elapsed);
  std::optional<Prospect> prospect(const std::vector<Work>& before, Seconds elapsed, Index step);
  bool pays(const std::optional<Prospect>& prospect, Seconds imbalance_lasts) const;

  const WorkerGroup& worker_group_;
  const lu::Layout& layout_;
  lu::Placement placement_;
  const Bytes scalar_bytes_;
  const double least_gain_;
  const JobLog log_;
  Seconds new_epoch_{};
  std::vector<Work> work_done_;
};

}  // namespace farsolve::job
