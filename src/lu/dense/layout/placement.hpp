#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lu/dense/layout/layout.hpp"
#include "lu/worker_slot.hpp"

namespace farsolve::lu {

// The table from tiles to workers.
struct Placement {
  std::vector<WorkerSlot> worker_slots;
  std::vector<WorkerId> holders;  // by Layout::number
  // Likewise, after a recovery: the step that each tile starts from, so that others know what it will need.
  std::vector<Index> first_steps;
};

// A fresh attempt: a grid with each row group inside one site.
class Grid {
 public:
  // With about `groups` row groups, or near-square if that is zero.
  explicit Grid(std::vector<WorkerSlot> worker_slots, Index groups = 0);

  Index groups() const { return std::ssize(teams_); }

  // Deals parts to row groups evenly along the matrix, each to a site that stores it where that is
  // possible. copies[p] lists the sites that store part p, best first.
  // The parts take their turns in that order, if there is one.
  Layout deal(Index n, Index panel_width, Index rows_per_part, std::span<const std::vector<SiteId>> copies,
              bool expects_pauses = false, std::span<const Index> order = {});
  Placement place(const Layout& layout) const;

 private:
  struct Team {
    SiteId site;
    std::vector<WorkerId> workers;
    double speed = 0;
  };

  std::vector<WorkerSlot> worker_slots_;
  std::vector<Team> teams_;  // one for each row group
};

// What a recovery has to start from, for one tile.
struct TileCopy {
  std::optional<WorkerId> holder;  // a survivor that has it
  Index step = 0;                  // of that copy, else of its snapshot, else zero
};

// Leaves surviving tiles where they are, and spreads the others so that both their replay up to
// `logged_steps` and the rest of the job are balanced. `tile_copies` is by Layout::number.
Placement replace_lost(const Layout& layout, std::vector<WorkerSlot> worker_slots,
                       std::span<const TileCopy> tile_copies, Index logged_steps);

}  // namespace farsolve::lu
