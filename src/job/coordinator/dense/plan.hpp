#pragma once

#include <vector>

#include "job/coordinator/epoch/load_balancer.hpp"
#include "lu/dense/layout/placement.hpp"

namespace farsolve::job {

// What an epoch starts from.
struct Plan {
  lu::PanelLog log;
  lu::Placement placement;
  std::vector<std::vector<wire::StoredBlock>> snapshots;  // by worker
  std::vector<std::vector<wire::Migration>> migrations;   // by the worker that gets them
};

// Adopts the longest history that extends the checkpoint, keeps the tiles that lie within it, and finds
// holders for the rest. With `paces`, it also moves tiles off the slow workers.
Plan plan_recovery(const Services& services, const pb::Job& job, const WorkerGroup& worker_group,
                   const lu::Layout& layout, const lu::PanelLog& checkpoint, const Paces& paces);

}  // namespace farsolve::job
