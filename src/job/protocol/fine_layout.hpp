#pragma once

#include "farsolve/compression.pb.h"
#include "job/protocol/low_rank_wire.hpp"
#include "job/protocol/peers.hpp"

namespace farsolve::job::low_rank {

// The fine copy lies on a grid of *patches*. So a holder needs only a slice of a product's vectors, and
// gives only a slice of the result.
struct FineLayout {
  std::vector<Index> row_group;  // by strip
  // Block columns are dealt round the groups, so that the large tiles near the diagonal are spread evenly.
  Index column_groups = 1;
  double tolerance = 0;
  Holders holders = {};  // by patch, or none if only the grid matters

  Index row_groups() const { return std::ranges::max(row_group) + 1; }
  Index patches() const { return row_groups() * column_groups; }
  Index patch_at(Index of_rows, Index of_columns) const { return of_rows * column_groups + of_columns; }
  std::vector<Index> strips_of(Index patch) const;
  std::vector<Index> columns_of(Index patch) const;
  // Of the grid.
  std::uint64_t digest() const;

  wire::FineLayout encode() const;
  // Throws Failure.
  static FineLayout decode(const wire::FineLayout& message, Index blocks, Index workers);
};

// In one message.
inline constexpr Index kMostFineColumns = 64;

// With a silent worker, in a product of so many columns. A ping may wait behind the vectors.
inline Patience patience_for(Index columns) { return {Seconds(0.03 + 0.02 * double(columns))}; }

// Vectors travel block by block, with about the copy's digits. X has the rows of all positions if `in_place`,
// and otherwise only those of the blocks.
struct BlockVectors {
  const Tiling& tiling;
  std::vector<Index> blocks;
  bool in_place;

  template <numeric::Entry E>
  Buffer pack(numeric::View<const E> x, double tolerance) const;
  // Throws Failure unless the bytes have X's columns.
  template <numeric::Entry E>
  void add_to(numeric::View<E> x, const Buffer& packed) const;
};

}  // namespace farsolve::job::low_rank
