#pragma once

#include <functional>
#include <span>

#include "core/units.hpp"

namespace farsolve::matrix {

// Some consecutive columns of all the rows of a part, row after row.
struct Tile {
  Index first_row, rows, first_col, cols;
  std::span<const double> numbers = {};
};
using TileVisitor = std::function<void(const Tile&)>;

}  // namespace farsolve::matrix
