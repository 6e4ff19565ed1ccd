#pragma once

#include <map>
#include <string>
#include <vector>

#include "solve/crew.hpp"

namespace farsolve::solve {

// The workers' paces relative to each other, by name, as a job last measured them.
using Paces = std::map<std::string, double>;

// The crew's seats with those paces, or else with the ones that the workers remember from earlier jobs.
std::vector<lu::Seat> paced_seats(const Crew& crew, const Paces& paces);

// Measures how fast each worker updates its tiles, and tells when moving tiles would pay.
class Pacer {
 public:
  Pacer(const Crew& crew, const lu::Layout& layout, lu::Placement placement, Bytes scalar_bytes,
        double least_gain);

  void on_pulse(WorkerId worker, const wire::Pulse& pulse);
  // Waits until it would. `step` tells how far the job is. Each earlier move doubles the evidence needed.
  Paces wait_for_imbalance(const std::function<Index()>& step, Index earlier_moves);

 private:
  struct Effort {
    double flops = 0;
    double seconds = 0;
  };

  bool worth_moving(double usual, Index step) const;

  const Crew& crew_;
  const lu::Layout& layout_;
  lu::Placement placement_;
  const Bytes scalar_bytes_;
  const double least_gain_;
  std::vector<Effort> efforts_;
};

}  // namespace farsolve::solve
