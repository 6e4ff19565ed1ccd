#pragma once

#include <memory>
#include <vector>

#include "core/buffer.hpp"
#include "lu/dense/layout/row_order.hpp"
#include "lu/dense/tasks/lazy.hpp"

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
  Index stripe_start(Index stripe) const { return std::max(first_row_, stripe * stripe_height_); }
  Index stripe_end(Index stripe) const { return std::min(height_, (stripe + 1) * stripe_height_); }
  const Buffer& piece(Index stripe) const;

  std::vector<Buffer> stripes_;
  Index stripe_height_;
  Index width_;
  Index height_;
  Index first_row_;
  std::shared_ptr<Lazy<std::vector<Index>>> origins_;  // for each row of the tile, its row in the stripes
};

}  // namespace farsolve::lu
