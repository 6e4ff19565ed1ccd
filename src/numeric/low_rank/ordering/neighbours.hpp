#pragma once

#include <cstdint>

#include "numeric/low_rank/ordering/scaled_rows.hpp"

namespace farsolve::numeric::low_rank {

// In a boundary-element matrix, the large entries of a row belong to the unknowns that lie near its own.
// They are all that the ordering looks at.
inline constexpr Index kNeighbours = 20;

struct Neighbour {
  std::int32_t column;
  float magnitude;  // in S. Zero stands for no entry
};

// The equilibration's scaling, except that dense columns all but vanish. Such a column, of a constraint's
// multiplier, would be every row's neighbour although it has no place.
Scaling scaling_for_search(const Equilibration& equilibration);

// Finds the largest entries of rows.
class NeighbourSearch {
 public:
  explicit NeighbourSearch(const Scaling& scaling);
  NeighbourSearch(const NeighbourSearch&) = delete;

  // kNeighbours for each row of the block, the largest first.
  template <Entry E>
  void find(Index first_row, RowBlock<E> block, std::span<Neighbour> found) const;

 private:
  const std::vector<Index> columns_;
  const ScaledRows rows_;
};

}  // namespace farsolve::numeric::low_rank
