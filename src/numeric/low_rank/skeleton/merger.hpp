#pragma once

#include <optional>

#include "numeric/low_rank/ordering/tiling.hpp"
#include "numeric/low_rank/skeleton/piece.hpp"

// From the end of a level to the next matrix. Like a task, each function gives the same bits everywhere.
namespace farsolve::numeric::low_rank::skeleton {

// Which skeletons make up each block of the next matrix.
struct Merger {
  std::vector<Survivors> survivors;         // by group
  std::vector<std::vector<Index>> members;  // by block: its groups, in the order of their rows

  Index blocks() const { return std::ssize(members); }
  // Of the next matrix. It permutes nothing.
  Tiling tiling() const;
  // The next matrix's right-hand sides, from the level's; and its solution, back into the skeletons' rows.
  template <Scalar T>
  Matrix<T> ascend(const Level& level, View<const T> y) const;
  template <Scalar T>
  void descend(const Level& level, In<T> solved, View<T> y) const;

  Buffer encode() const;
  // Throws Failure unless the bytes are a merger of this level's groups.
  static Merger decode(const Level& level, const Buffer& bytes);
};

// Once every task has ended. `survivors` is by group.
Merger plan_merger(const Level& level, const Contacts& contacts, std::vector<Survivors> survivors);

// Nothing, if the next matrix is the root. The contacts are the next matrix's: Contacts::merged(members).
std::optional<Level> next_level(const Level& level, const Merger& merger, const Contacts& contacts);

// A group's rows of the next matrix, as a tile for each of its blocks. `row` is the group's block row, as
// survey() had it. `pieces` has the one from each neighbour and the group's own, by ascending sender: or
// else it throws Failure.
template <Scalar T>
std::vector<PackedTiles> remaining_rows(const Level& level, const Merger& merger, Index group,
                                        std::span<const Tile<T>> row, std::span<const Piece> pieces);

// Tile (i, j) of the next matrix, in the form that compress_all() gives. `rows` has tile j of the
// remaining_rows() of each member of block i, in order: or else it throws Failure.
template <Scalar T>
PackedTiles merged_tile(const Level& level, const Merger& merger, Index i, Index j,
                        std::span<const PackedTiles> rows);

}  // namespace farsolve::numeric::low_rank::skeleton
