#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "lu/dense/exchange/exchange.hpp"
#include "lu/dense/layout/row_order.hpp"

namespace farsolve::lu {

// The pivot rows and multipliers of a worker's tiles. Each piece is asked for once, when its step enters the
// window, and kept until the last tile that needs it has taken that step.
class Inputs {
 public:
  Inputs(const Shard& shard, const RowOrders& orders, const Routes& routes, Exchange& exchange)
      : shard_(shard), layout_(shard.layout), orders_(orders), routes_(routes), exchange_(exchange) {}

  // From now on, ask() stops short of this step.
  void move_window(Index end_step) { window_end_ = end_step; }
  // The tile is at `first_step`, or will be when it next computes here.
  void ask(TileId tile, Index first_step, Index end_step);
  // Of the first so many steps that were asked for.
  void release(TileId tile, Index steps);
  void take(const PieceId& id, const Buffer& bytes);

  // Null if it has not come, or is no input.
  const Buffer* find(const PieceId& id) const;
  // A12, or for a tile of the panel A11. Nothing if they have not come.
  std::optional<Buffer> pivot_rows(TileId tile, Index step) const;

  bool can_update(TileId tile, Index step) const;
  // How many updates the tile could have now, one after another.
  Index ready_steps(const Tile& tile) const;

 private:
  struct Input {
    std::optional<Buffer> bytes;
    Index users = 0;
  };

  std::vector<PieceId> needed_by(TileId tile, Index step) const;
  PieceId pivots_for(TileId tile, Index step) const;

  const Shard& shard_;
  const Layout& layout_;
  const RowOrders& orders_;
  const Routes& routes_;
  Exchange& exchange_;

  std::map<PieceId, Input> inputs_;
  std::map<TileId, std::deque<std::vector<PieceId>>> asked_;  // for each tile, from its step on
  Index window_end_ = 0;
};

}  // namespace farsolve::lu
