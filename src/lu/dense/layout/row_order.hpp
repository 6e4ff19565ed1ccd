#pragma once

#include <map>
#include <span>
#include <vector>

#include "lu/dense/layout/tile.hpp"

namespace farsolve::lu {

// Where a row group's rows lie in its tiles. A winner is retired by swapping it with the first live
// row of its own group: rows never move between workers, and the live ones stay contiguous.
class RowOrder {
 public:
  RowOrder(const Layout& layout, Index group);

  // Takes in the steps of the log that it has not seen yet.
  void follow(const Layout& layout, const PanelLog& log);

  Index height() const { return std::ssize(rows_); }
  // The number of rows that steps before `step` retired.
  Index first_live(Index step) const { return first_live_.at(step); }
  // The step swaps row first_live(step) + i with row swaps(step)[i], in turn. The span stays valid.
  std::span<const Index> swaps(Index step) const { return swaps(step, step + 1); }
  std::span<const Index> swaps(Index first_step, Index end_step) const {
    return {swaps_.data() + first_live(first_step), swaps_.data() + first_live(end_step)};
  }
  // The matrix's rows, in their order after the last step taken in.
  std::span<const Index> rows() const { return rows_; }

 private:
  Index group_;
  std::vector<Index> rows_;
  std::vector<Index> positions_;  // by Layout::place_of
  std::vector<Index> swaps_;
  std::vector<Index> first_live_{0};
};

using RowOrders = std::map<Index, RowOrder>;  // by group

// Of the groups that the shard has tiles of, after all the steps in its log.
RowOrders row_orders_of(const Shard& shard);

}  // namespace farsolve::lu
