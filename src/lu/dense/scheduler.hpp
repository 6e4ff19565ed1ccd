#pragma once

#include <optional>
#include <set>

#include "lu/dense/stealing/thief.hpp"
#include "lu/dense/tasks/operations.hpp"

namespace farsolve::lu {

// Which operation each tile needs next, and in what order they run.
class Scheduler {
 public:
  Scheduler(EngineState& state, const Thief& thief) : state_(state), thief_(thief) {}

  // Everything but updates starts at once, except that far tiles wait for the retirement before theirs, so
  // that they can be joined.
  void start_short_operations();
  // Updates start as late as possible, for the same reason: only once nothing that has started goes before.
  void start_update_if_due();

 private:
  bool near_panel(const Tile& tile) const;
  TaskPriority update_rank(const Tile& tile) const;
  bool can_retire(const Tile& tile) const;
  void start_retirement(const Run& run);
  bool can_update(const Tile& tile) const;
  Run best_run() const;

  EngineState& state_;
  const Thief& thief_;
  std::set<TileId> proposed_;
  Index far_retirements_ = 0;  // started and not finished
};

}  // namespace farsolve::lu
