#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "core/units.hpp"

namespace farsolve::lu {

// One row group × one column block. Step k eliminates column block k.
struct TileId {
  Index group = 0;
  Index column = 0;

  auto operator<=>(const TileId&) const = default;
};

// How one attempt cuts the matrix into tiles. Its rows are numbered as they are stored, and a row group is a
// set of whole parts: those of a raw input, or as many rows of a strip.
class Layout {
 public:
  Layout(Index n, Index panel_width, Index rows_per_part, std::vector<Index> group_of_part,
         bool expects_pauses = false);

  // Then work and bytes are spent to wait for fewer workers, in the factorisation and the solves alike.
  bool expects_pauses() const { return expects_pauses_; }

  Index n() const { return n_; }
  Index panel_width() const { return panel_width_; }
  Index steps() const { return ceil_div(n_, panel_width_); }
  Index first_col(Index column) const { return std::min(n_, column * panel_width_); }
  Index width(Index column) const { return first_col(column + 1) - first_col(column); }

  Index groups() const { return std::ssize(heights_); }
  Index height(Index group) const { return heights_[group]; }
  Index rows_per_part() const { return rows_per_part_; }
  Index first_row(Index part) const { return std::min(n_, part * rows_per_part_); }
  Index rows_in_part(Index part) const { return first_row(part + 1) - first_row(part); }
  const std::vector<Index>& group_of_part() const { return group_of_part_; }
  Index group_of(Index row) const { return group_of_part_[row / rows_per_part_]; }
  // Where the row lies in its group's tiles when they are loaded.
  Index place_of(Index row) const { return first_place_[row / rows_per_part_] + row % rows_per_part_; }
  std::vector<Index> rows_of(Index group) const;

  // A group's rows are cut into stripes, the unit in which multipliers are formed, sent and applied.
  Index stripes(Index group) const { return ceil_div(height(group), stripe_height()); }
  Index stripe_height() const { return std::min(ceil_div(n_, 8), kTallestStripe); }

  Index tiles() const { return groups() * steps(); }
  Index number(TileId tile) const { return tile.group * steps() + tile.column; }
  TileId tile(Index number) const { return {number / steps(), number % steps()}; }
  Index elements(TileId tile) const { return height(tile.group) * width(tile.column); }

  // The arithmetic that brings a tile from the input to `step`, if the groups retire rows evenly.
  double flops(TileId tile, Index step) const;
  double flops(TileId tile) const { return flops(tile, steps()); }

 private:
  // Tall enough for a product at full speed, and short enough for a panel to wait behind one.
  static constexpr Index kTallestStripe = 2304;

  Index n_;
  Index panel_width_;
  Index rows_per_part_;
  std::vector<Index> group_of_part_;
  bool expects_pauses_;
  std::vector<Index> first_place_;
  std::vector<Index> heights_;
};

}  // namespace farsolve::lu
