#pragma once

#include <span>
#include <vector>

#include "core/buffer.hpp"
#include "lu/row_order.hpp"

namespace farsolve::lu {

// One step's multipliers for one row group, as a tile sees them that has retired the winners of later
// steps too. Those steps have swapped its rows, and not the multipliers'. Safe to use on any thread.
class Multipliers {
 public:
  // The stripes are the group's last ones, and hold the rows that `step` left live.
  Multipliers(std::vector<Buffer> stripes, const Layout& layout, const RowOrder& order, Index step,
              Index history);

  // The multipliers of the tile's rows [first, end), column-major.
  template <class T>
  Buffer select(Index first, Index end) const;

 private:
  // The tile's `row` has the multipliers of row `origin`.
  struct Move {
    Index row;
    Index origin;
  };

  static std::vector<Move> moves_of(std::span<const Index> swaps, Index first_row);
  Index stripe_start(Index stripe) const { return std::max(first_row_, stripe * stripe_height_); }
  Index stripe_end(Index stripe) const { return std::min(height_, (stripe + 1) * stripe_height_); }
  const Buffer& piece(Index stripe) const;

  std::vector<Buffer> stripes_;
  Index stripe_height_;
  Index width_;
  Index height_;
  Index first_row_;
  std::vector<Move> moves_;  // in the order of the rows
};

}  // namespace farsolve::lu
