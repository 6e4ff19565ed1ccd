#include "lu/dense/layout/layout.hpp"

#include <algorithm>

#include "core/error.hpp"

namespace farsolve::lu {

Layout::Layout(Index n, Index panel_width, Index rows_per_part, std::vector<Index> group_of_part,
               bool expects_pauses)
    : n_(n),
      panel_width_(panel_width),
      rows_per_part_(rows_per_part),
      group_of_part_(std::move(group_of_part)),
      expects_pauses_(expects_pauses) {
  require(n > 0 && panel_width > 0 && rows_per_part > 0, "a layout's sizes are positive");
  require(std::ssize(group_of_part_) == ceil_div(n, rows_per_part), "every part has a row group");
  heights_.resize(std::ranges::max(group_of_part_) + 1);
  for (Index part = 0; part < std::ssize(group_of_part_); ++part) {
    Index& height = heights_[group_of_part_[part]];
    first_place_.push_back(height);
    height += rows_in_part(part);
  }
}

std::vector<Index> Layout::rows_of(Index group) const {
  std::vector<Index> rows;
  for (Index row = 0; row < n_; ++row) {
    if (group_of(row) == group) rows.push_back(row);
  }
  return rows;
}

double Layout::flops(TileId tile, Index step) const {
  // 2·height·width·∫(1 − c/n) dc over the eliminated columns c.
  const double eliminated = first_col(std::min(step, tile.column + 1));
  return 2.0 * elements(tile) * eliminated * (1 - eliminated / (2.0 * n_));
}

}  // namespace farsolve::lu
