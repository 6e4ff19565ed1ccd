#pragma once

#include <memory>
#include <span>
#include <vector>

#include "lu/substitution.hpp"
#include "solve/factors.hpp"
#include "solve/peers.hpp"

namespace farsolve::solve {

// Who takes part in the triangular solves, and who holds each band's diagonal block.
struct BandPlan {
  BandPlan(const lu::Layout& layout, std::span<const WorkerId> holders, pb::Precision precision);

  WorkerId owner(Index band) const { return workers[band * std::ssize(workers) / std::ssize(bands)]; }

  std::vector<WorkerId> workers;
  std::vector<lu::Band> bands;
};

// One worker's part in the solves with finished factors. See lu/substitution.hpp.
class BandSolver {
 public:
  static std::unique_ptr<BandSolver> create(Peers& peers, const Factors& factors, const wire::Prepare& plan);
  virtual ~BandSolver() = default;

  virtual lu::Growth gather() = 0;
  virtual With<wire::Patches> patches(Index band) = 0;
  virtual Buffer substitute(const wire::Substitute& request, const Buffer& own_bands) = 0;
  virtual Buffer contribute(const wire::Contribute& request, const Buffer& partial_sums) = 0;
};

}  // namespace farsolve::solve
