#pragma once

#include <vector>

#include "lu/placement.hpp"
#include "solve/pacing.hpp"

namespace farsolve::solve {

// What an epoch starts from.
struct Plan {
  lu::PanelLog log;
  lu::Placement placement;
  std::vector<std::vector<wire::StoredBlock>> snapshots;  // by worker
  std::vector<std::vector<wire::Handover>> handovers;     // by the worker that gets them
};

// Adopts the longest history that extends the checkpoint, keeps the tiles that lie within it, and finds
// holders for the rest. With `paces`, it also moves tiles off the slow workers.
Plan plan_recovery(const Services& services, const pb::Job& job, const Crew& crew, const lu::Layout& layout,
                   const lu::PanelLog& checkpoint, const Paces& paces);

}  // namespace farsolve::solve
