#pragma once

#include <set>

#include "job/protocol/peers.hpp"
#include "job/protocol/services.hpp"
#include "job/worker/low_rank/factors.hpp"

namespace farsolve::job::low_rank {

// A worker's patches of the fine copy, in one epoch. Calls wait in a fiber, and throw Failure.
class PatchHolder {
 public:
  PatchHolder(const Services& services, Peers& peers, Factors& factors)
      : services_(services), peers_(peers), factors_(factors) {}

  // The worker must have the analysis.
  void fill(const wire::FillPatch& request);
  Buffer multiply(const wire::MultiplyPatch& request, const Buffer& x);

 private:
  std::shared_ptr<const Patch> find(const wire::MultiplyPatch& request);

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  std::set<Index> begun_, ended_;  // the patches' filling
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
