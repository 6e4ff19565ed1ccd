#pragma once

#include <optional>
#include <vector>

#include "lu/dense/tasks/arithmetic.hpp"
#include "lu/dense/tasks/inputs.hpp"
#include "lu/dense/tasks/ready_queue.hpp"

namespace farsolve::lu {

// What the parts of one engine share: the tiles, and the ways in and out.
struct EngineState {
  EngineState(Shard& shard, Placement placement, WorkerId self, const Arithmetic& arithmetic, Bytes window);
  EngineState(const EngineState&) = delete;

  void set_window(Bytes bytes);

  // The rows that steps [first_step, end_step) retired; without an end, all from first_step on.
  Rows rows(const Tile& tile, Index first_step, std::optional<Index> end_step = std::nullopt) const;
  Rows live_rows(const Tile& tile) const { return rows(tile, tile.history()); }
  Index first_stripe(Rows rows) const { return rows.first / layout.stripe_height(); }
  Rows stripe_of(Rows rows, Index stripe) const;
  Bytes size_of(Rows rows) const { return rows.count() * rows.width * arithmetic.scalar_bytes(); }

  // They must have come. Throws Failure unless they are of the rows that the step left live.
  Multipliers multipliers(const Tile& tile, Index step, Index history) const;

  // Whether it is a teammate's, which this worker has stolen.
  bool is_stolen_here(const Tile& tile) const { return !shard.tiles.contains(tile.id); }
  // This worker is to bring the tile to `end_step`.
  void activate(Tile& tile, Index end_step);
  void complete_step(Tile& tile);
  // Whether the updates that wait for this worker alone amount to so many steps of all its tiles.
  bool has_backlog(double steps) const;

  // These cut the piece from the tile only if somebody wants it.
  void supply_share(const Tile& tile, Index step);
  void supply_multipliers(const Tile& tile, Index stripe);

  Shard& shard;
  const Layout& layout;
  const Arithmetic& arithmetic;
  numeric::Multiplication multiplication = numeric::Multiplication::full;
  Bytes window;
  RowOrders orders;
  const Routes routes;
  Exchange exchange;
  Inputs inputs;
  ReadyQueue ready_queue;
  std::vector<Tile*> active;  // unfinished, in the order of their ids; stolen ones count for their thief
};

}  // namespace farsolve::lu
