#pragma once

#include <set>
#include <string>
#include <vector>

#include "lu/placement.hpp"
#include "solve/pacing.hpp"

namespace farsolve::solve {

// Where the parts of a job's matrix are, among a crew.
class Input {
 public:
  Input(const Services& services, const pb::Job& job, const Crew& crew);

  // Workers that have a copy of every part between them, as near to the tiles as can be.
  std::set<WorkerId> keepers() const;
  // For each part, the sites that store it, the home copy's first.
  std::vector<std::vector<lu::SiteId>> sites() const;
  // For each worker, the parts that it is to read: those on its own disk, for tiles in its own site, if it
  // can be.
  std::vector<std::vector<wire::StoredBlock>> readers(const lu::Layout& layout,
                                                      const lu::Placement& placement) const;

 private:
  std::vector<WorkerId> holders_of(const wire::StoredBlock& part) const;

  const Crew& crew_;
  std::vector<wire::StoredBlock> parts_;
};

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
