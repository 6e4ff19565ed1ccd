#pragma once

#include <functional>
#include <span>

#include "core/units.hpp"

namespace farsolve::matrix {

// Some columns of the rows of a part, row after row. Both are runs of positions: see sources/division.hpp.
struct Tile {
  Index first_row, rows, first_col, cols;
  std::span<const double> numbers = {};
};
using TileVisitor = std::function<void(const Tile&)>;

}  // namespace farsolve::matrix
