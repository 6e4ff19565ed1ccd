#pragma once

#include <vector>

#include "lu/dense/exchange/piece.hpp"
#include "lu/dense/layout/placement.hpp"

namespace farsolve::lu {

// Whom one worker asks for each piece. Every worker derives the same routes from the placement, and
// they bring a piece into a site once, through a relay there.
class Routes {
 public:
  Routes(const Layout& layout, Placement placement, WorkerId self, Index adopted_steps);

  WorkerId self() const { return self_; }
  Index adopted_steps() const { return adopted_steps_; }
  Index workers() const { return std::ssize(placement_.worker_slots); }
  SiteId site(WorkerId worker) const { return placement_.worker_slots[worker].site; }
  // Through which a column's pieces enter the site, if it has a tile of the column.
  std::optional<WorkerId> relay(SiteId site, Index column) const;
  // The others in this site that still hold a tile of the group after this step.
  std::vector<WorkerId> teammates(Index group, Index step) const;
  // self() if this worker makes the piece. `late` says that the others have had it already.
  WorkerId source(const PieceId& piece, bool late) const;
  // The pieces from which this one is merged or stacked, in order. Empty if it comes from a tile.
  std::vector<PieceId> ingredients(const PieceId& piece) const;
  // The reverse, for an ingredient that has reached the worker that needs it.
  PieceId product(const PieceId& ingredient) const;

 private:
  WorkerId holder(Index group, Index column) const {
    return placement_.holders[layout_.number({group, column})];
  }
  std::vector<Index> groups_at(SiteId site, Index column) const;
  std::vector<SiteId> panel_sites(Index step) const;
  WorkerId upstream(Index group, Index step, bool late) const;
  WorkerId upstream_in_replay(Index group, Index step) const;
  WorkerId decider(Index step) const;
  WorkerId through(std::optional<WorkerId> relay, WorkerId origin) const;

  const Layout& layout_;
  Placement placement_;
  WorkerId self_;
  Index adopted_steps_;  // that earlier epochs decided
};

}  // namespace farsolve::lu
