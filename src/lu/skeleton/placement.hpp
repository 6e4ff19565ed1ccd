#pragma once

#include "lu/holders.hpp"
#include "lu/low_rank/team.hpp"
#include "lu/skeleton/plan.hpp"

// Where the tasks run, and where their factors lie for the triangular solves.
namespace farsolve::lu::skeleton {

// Of one group's tasks. Every worker ranks them alike, so a task that is run again is run again only once.
struct Hosts {
  std::vector<WorkerId> ready;  // have its results, or are working on them
  std::vector<WorkerId> spare;  // would have to begin
};

// For each group of a level. `keepers` have its outcome already, and `near` have its strip. Unless that
// overloads the threads, and if `twins` are allowed, each group runs twice from the start, at two sites.
std::vector<Hosts> place_groups(std::span<const WorkerSlot> worker_slots, const Holders& keepers,
                                const Holders& near, bool twins, std::uint64_t lot);

// A *shelf* has the factors of a few groups of each round, so that all shelves work side by side. Returns the
// groups of each, by their numbers. The plan must have its root.
std::vector<std::vector<Index>> shelves_of(const Plan& plan);
// So many of a shelf's holders, the first, fetch it at once, and so do others at their site. The rest wait
// until they are asked.
inline constexpr Index kEagerHolders = 2;

// The coordinator's site fills its shelves while the root is factored. So if other sites have room for a ring
// each, this reserves the team's workers there.
void keep_rings_from_home(std::span<WorkerSlot> worker_slots, WorkerId coordinator, Index columns,
                          low_rank::TeamSize size);

struct Room {
  Bytes root_bytes;
  Bytes memory;  // of a worker
};

// A solve takes some twenty hops, so it must stay within a site even while a worker there is paused. If
// memory allows, each site gets two holders of every shelf and every slab of the root, the coordinator's site
// first. That gets a third if it has workers to spare, since some two are often paused together. `keepers`
// have each group's factors already.
void place_shelves(std::span<const WorkerSlot> worker_slots, const Plan& plan, const Holders& keepers,
                   Room room, low_rank::TeamSize size, WorkerId coordinator, low_rank::Team& team);

}  // namespace farsolve::lu::skeleton
