#pragma once

#include <memory>

#include "job/protocol/peers.hpp"
#include "job/worker/dense/factors.hpp"

namespace farsolve::job {

// One worker's part in the solves with the factors. See lu/dense/triangular/bands.hpp and
// lu/dense/triangular/substitution.hpp.
class BandSolver {
 public:
  static std::unique_ptr<BandSolver> create(const Services& services, Peers& peers, Factors& factors,
                                            const wire::Prepare& plan);
  virtual ~BandSolver() = default;

  // For the worker's own slabs, in whole pages.
  virtual Bytes memory_needed() const = 0;

  // These work while later steps are still being factored.
  virtual lu::Growth gather(Index slab) = 0;
  virtual bool has_patch(const wire::GetPatch& request) const = 0;
  virtual With<wire::Patch> patch(const wire::GetPatch& request) = 0;

  // All tiles must be finished. It waits for slabs that are still being gathered. The solution is fetched
  // from the slabs of the second triangle, by contribute().
  virtual void substitute(const wire::Substitute& request, const Buffer& own_slabs) = 0;
  virtual Buffer contribute(const wire::Contribute& request, const Buffer& partial_sums) = 0;
  virtual bool is_negative(Index slab) = 0;  // see GatheredSlab
};

}  // namespace farsolve::job
