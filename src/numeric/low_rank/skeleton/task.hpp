#pragma once

#include "numeric/low_rank/skeleton/group_factors.hpp"
#include "numeric/low_rank/skeleton/piece.hpp"

// A group's task. Its results depend on its arguments alone, to the bit and on every machine, so that it may
// be run twice, or again elsewhere. Nothing writes to an argument.
namespace farsolve::numeric::low_rank::skeleton {

// All that a task needs of its block row and block column: a small share of their size.
template <Scalar T>
struct Surroundings {
  Index group = 0;
  // Of the tolerances: less than 1 if the diagonal tile's inverse magnifies errors greatly.
  double share = 1;
  Matrix<T> diagonal;
  std::vector<Tile<T>> in_row;     // A_gh, for each neighbour h
  std::vector<Tile<T>> in_column;  // A_hgᵀ, likewise
  Matrix<T> distant;               // a sketch of all other tiles
  Matrix<T> probes;                // random rows, blind to the smooth fields that dominate that sketch
};

// The part of a task that waits for no other. `row` and `column` have a tile for each block, except that the
// column's diagonal one is not read. Throws Failure if they do not fit the level.
template <Scalar T>
Surroundings<T> survey(const Level& level, Index group, std::span<const Tile<T>> row,
                       std::span<const Tile<T>> column);

struct Outcome {
  GroupFactors factors;
  std::vector<Piece> pieces;  // for each neighbour and for the group itself, by ascending receiver
};

// `pieces` has the one from each earlier neighbour, by ascending sender: or else it throws Failure. Where
// little can be eliminated, or nothing soundly, it ends early and the whole group survives.
template <Scalar T>
Outcome eliminate(const Level& level, const Surroundings<T>& surroundings, std::span<const Piece> pieces);

}  // namespace farsolve::numeric::low_rank::skeleton
