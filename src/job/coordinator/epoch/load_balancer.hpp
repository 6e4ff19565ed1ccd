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

// The crew's seats with those paces, or else with the ones that the workers remember from earlier jobs.
std::vector<lu::Seat> paced_seats(const pb::Job& job, const Crew& crew, const Paces& paces);

// Measures how fast each worker updates its tiles, and tells when moving tiles would pay.
class Pacer {
 public:
  Pacer(const Crew& crew, const lu::Layout& layout, lu::Placement placement, Bytes scalar_bytes,
        double least_gain, JobLog log);

  void on_pulse(WorkerId worker, const wire::Pulse& pulse);
  // Waits until it would. `step` tells how far the job is. Each earlier move doubles the evidence needed.
  // `set_up` is what it took to begin this epoch, and so will take to begin another.
  Paces wait_for_imbalance(const std::function<Index()>& step, Index earlier_moves, Seconds set_up);

 private:
  struct Effort {
    double flops = 0;
    double seconds = 0;
  };

  // The time that is left with and without a move, and what the move itself takes.
  struct Prospect {
    double staying_s;
    double moved_s;
    double cost_s;
  };

  // Sets the seats' paces, and returns the median thread's flops a second. Nothing if most workers idled.
  std::optional<double> measure_paces(const std::vector<Effort>& before, Seconds elapsed);
  std::optional<Prospect> prospect(const std::vector<Effort>& before, Seconds elapsed, Index step);
  bool pays(const std::optional<Prospect>& prospect, Seconds imbalance_lasts) const;

  const Crew& crew_;
  const lu::Layout& layout_;
  lu::Placement placement_;
  const Bytes scalar_bytes_;
  const double least_gain_;
  const JobLog log_;
  Seconds new_epoch_{};
  std::vector<Effort> efforts_;
};

}  // namespace farsolve::job
