#pragma once

#include "core/units.hpp"

namespace farsolve::lu {

// Workers and sites are numbered within one epoch.
using WorkerId = Index;
using SiteId = Index;

// Receiving one element costs a worker at least as much as this much arithmetic, however fast its link.
inline constexpr double kLeastFlopsPerElement = 1000;

struct WorkerSlot {
  SiteId site = 0;
  Index threads = 1;  // zero for a worker that takes no new tiles
  double pace = 1;    // of each, relative to the other workers'
  double flops_per_element = kLeastFlopsPerElement;
  bool reserved = false;  // for the job's low-rank team

  double speed() const { return threads * pace; }
};

}  // namespace farsolve::lu
