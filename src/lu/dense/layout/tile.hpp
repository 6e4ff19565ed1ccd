#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "lu/dense/layout/panel_log.hpp"
#include "numeric/matrix.hpp"

namespace farsolve::lu {

struct Growth {
  double max_u = 0;
  double max_multiplier = 0;
  bool zero_pivot = false;
  std::optional<Index> zero_column = {};  // the first that is known to have one, in the order of elimination

  // Of a panel that begins at this column, and has counted its own from zero.
  Growth from_column(Index first) const {
    Growth placed = *this;
    if (zero_column) *placed.zero_column += first;
    return placed;
  }

  void include(const Growth& other) {
    max_u = std::max(max_u, other.max_u);
    max_multiplier = std::max(max_multiplier, other.max_multiplier);
    zero_pivot |= other.zero_pivot;
    if (other.zero_column && (!zero_column || *other.zero_column < *zero_column))
      zero_column = other.zero_column;
  }
};

// Step k does two things to a tile. It retires the group's winners, which then never change again:
// they are rows of U. Then it updates the live rows, or, in column block k, turns them into multipliers.
// Others wait only for the first, which is cheap, so it runs several steps ahead of the second.
struct Tile {
  // More would turn wide products into thin ones, and gain no slack.
  static constexpr Index kMostRetired = 4;

  TileId id;
  Buffer elements;    // column-major
  Index step = 0;     // steps completed
  Index retired = 0;  // steps from `step` on whose winners are retired already
  bool busy = false;  // a thread may be using it
  Growth growth;

  // The length of the prefix of the log that the elements depend on.
  Index history() const { return step + retired; }
  bool finished() const { return step > id.column; }
};

// One worker's part of one attempt.
struct Shard {
  explicit Shard(Layout cut) : layout(std::move(cut)), log(layout) {}

  template <class T>
  numeric::Matrix<T> matrix(const Tile& tile) const {
    return {tile.elements, layout.height(tile.id.group), layout.width(tile.id.column)};
  }

  Layout layout;
  PanelLog log;
  std::map<TileId, Tile> tiles;
};

}  // namespace farsolve::lu
