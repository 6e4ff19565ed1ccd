#pragma once

#include <set>
#include <string>
#include <vector>

#include "node/worker/worker.hpp"

namespace farsolve::node {

// Why these workers and voters should not be stopped together now; empty if they may be. The other nodes are
// asked afresh, since a quick restart passes before anyone lists a node as down. Waits in a fiber, and throws
// Failure if a name is unknown or there is no quorum.
std::string objection_to_stopping(const std::set<std::string>& names, Worker& worker);

// The part of that which speaks for the jobs to come. Both `workers` and `joining` are sorted by name.
std::string objection_of_new_jobs(const std::set<std::string>& names, const std::vector<Member>& workers,
                                  const std::vector<std::string>& joining);

struct Drains {
  std::vector<std::string>
      drained;           // sorted. All that they hold, but for their logs, is known to be elsewhere
  std::string obstacle;  // to the other draining workers
};
Drains state_of_drains(Worker& worker, const store::Protection& protection);

// Empty only if all that is stored is known to be readable without the workers that are down. Throws Failure.
std::string objection_to_forgetting_the_down(Worker& worker);

}  // namespace farsolve::node
