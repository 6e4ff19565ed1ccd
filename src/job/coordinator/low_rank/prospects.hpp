#pragma once

#include <map>

#include "job/protocol/attempt_failure.hpp"
#include "job/protocol/low_rank_wire.hpp"

namespace farsolve::job::low_rank {

// What an attempt computes with, and what a dense one would.
struct Resources {
  Index ring = 1;  // workers
  Index workers = 1;
  double threads = 1;  // of each
  Index sites = 1;
};

// Why the dense method should take this attempt's place now, given the panels so far, by step. No clock has a
// say, so no pause or fault can make a good attempt look bad. The tiling may be that of the root that
// skeleton rounds have left of a matrix of this order.
std::optional<AttemptFailure> poor_prospects(const pb::Attempt& attempt, const Tiling& tiling,
                                             const std::map<Index, wire::PanelReport>& panels,
                                             Resources resources, std::optional<Index> root_of = {});

}  // namespace farsolve::job::low_rank
