#pragma once

#include <vector>

#include "numeric/low_rank/skeleton/level.hpp"

namespace farsolve::numeric::low_rank::skeleton {

// 0, 1, …, count − 1, for as many as a tile is wide.
std::span<const Index> first_indices(Index count);
// Those of them that the ascending `indices` lack.
std::vector<Index> complement_of(std::span<const Index> indices, Index count);

template <Scalar T>
Matrix<T> gather_columns(View<const T> from, std::span<const Index> columns);

// The live matrix is never formed. A group's coupling with another is a sum of terms: a tile of the level's
// matrix, and the tiles of earlier updates, which have only some of the rows and columns.
template <Scalar T>
struct Term {
  Tile<T> tile;
  Index group;                           // of the columns
  std::span<const Index> rows, columns;  // ascending

  static Term whole(Tile<T> tile, Index group) {
    return {tile, group, first_indices(tile.rows()), first_indices(tile.cols())};
  }

  // Adds its entries in those ascending rows and columns.
  void add_to(View<T> block, std::span<const Index> wanted_rows, std::span<const Index> wanted_columns) const;
};

// The sum of those terms that are of the part's group, in the part's columns. It has the terms' factors side
// by side, unless dense is smaller.
template <Scalar T>
Tile<T> sum_of(std::span<const Term<T>> terms, Index rows, const Part& part);

}  // namespace farsolve::numeric::low_rank::skeleton
