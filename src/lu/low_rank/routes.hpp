#pragma once

#include "lu/low_rank/team.hpp"

// Where a worker gets a panel from. Every panel has several sources, so a silent one is passed by.
namespace farsolve::lu::low_rank {

struct Source {
  WorkerId worker;
  // When this source has had the panel for so many hops' time, those before it in the list are late.
  double hedge_delay;
};

// Multipliers go round each ring in the order of the columns: the holder of the next column has them first,
// and every holder receives and sends them once. `self` holds an unfinished column beyond `step`.
std::vector<Source> sources_of_multipliers(const Team& team, Index step, WorkerId self);

// Whole panels, for slabs and for the checkpoint, come from the nearest worker that has one.
std::vector<Source> sources_of_panel(const Team& team, std::span<const WorkerSlot> worker_slots, Index step,
                                     WorkerId self);

}  // namespace farsolve::lu::low_rank
