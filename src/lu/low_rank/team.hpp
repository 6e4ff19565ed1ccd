#pragma once

#include <set>
#include <span>
#include <vector>

#include "lu/holders.hpp"
#include "lu/low_rank/engine.hpp"

namespace farsolve::lu::low_rank {

inline constexpr WorkerId kNobody = -1;
// Each holder receives every multiplier, however many there are, so more would add bytes and gain little.
inline constexpr Index kUsualRing = 32;

// Neighbouring finished panels, kept together so that a triangular solve needs few hops.
struct Slab {
  Index first = 0;
  Index end = 0;
  std::vector<WorkerId> holders = {};
  std::vector<WorkerId> deputies = {};  // keep copies for the solves of their own sites

  bool is_with(WorkerId worker) const;  // as a holder or a deputy
  bool contains(Index step) const { return first <= step && step < end; }
};

// Who holds what. Each *replica* is a ring of workers that has every unfinished block column once, dealt in
// turn. The two holders of a column, its *twins*, are at different sites and compute the same bits.
struct Team {
  // By column. Of one that is unfinished: its holder in each replica, or kNobody. Of the others: those who
  // have the panel.
  std::vector<std::vector<WorkerId>> holders;
  Index finished = 0;  // columns, when the team was formed
  std::vector<Slab> slabs;
  Holders shelves = {};  // if it factors the root of skeleton rounds: see lu/skeleton/placement.hpp

  const Slab& slab_of(Index step) const;
};

// What a worker has of an attempt's one history.
struct Holdings {
  std::vector<ColumnState> columns;
  std::vector<Index> panels;
};

struct TeamSize {
  Index replicas = 2;
  Index ring = 1;  // the most workers in one replica
  Index slabs = 1;
  std::uint64_t lot = 0;  // decides among equally good holders of slabs, so that jobs choose different ones
};

// Leaves the columns and slabs where they are, and finds holders for the rest. A column that still has one
// twin gets another only if some worker is idle. The `coordinator` is the last to get work.
Team form_team(std::span<const WorkerSlot> worker_slots, std::span<const Holdings> holdings, Index columns,
               Index finished, TeamSize size, WorkerId coordinator);

bool has_columns(const Team& team, WorkerId worker);  // unfinished ones
// Whether every column, slab and shelf has a holder left.
bool survives(const Team& team, const std::set<WorkerId>& lost);

}  // namespace farsolve::lu::low_rank
