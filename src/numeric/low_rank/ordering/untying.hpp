#pragma once

#include "numeric/entry.hpp"
#include "numeric/kernels/kernels.hpp"
#include "numeric/low_rank/ordering/tiling.hpp"

namespace farsolve::numeric::low_rank {

// Rows at consecutive positions of one block that are nearly dependent, as those of a penalty or of a crack's
// two faces are. What tells them apart is smaller than a tile's error, until they are mixed.
struct Tie {
  Index first = 0;  // position
  Index count = 0;
  // count x count, column after column: new row i = Σₖ weights[i + k·count] · row k. Real if A is.
  std::vector<Complex> weights = {};

  Index end() const { return first + count; }
};

inline constexpr Index kMostTiedRows = 24;

// W: the identity, but for the ties. Its weights reach 1e10, so it must be applied in double precision.
struct Untying {
  std::vector<Tie> ties;  // by position, and disjoint

  // The ties that have a row at one of these positions.
  std::span<const Tie> ties_between(Index first, Index end) const;
  // How much it magnifies an error in the row at this position, if that is in a tie.
  std::optional<double> magnification_at(Index position) const;

  // Y ← op(W)·Y, where row i of Y is that of position `first` + i. Y must cut no tie: a block does not.
  template <Entry E>
  void apply(Op op, Index first, View<E> y) const;
  // The same for rows that are stored one after another: column i of `rows` is that of position `first` + i.
  template <Entry E>
  void apply_to_stored(Index first, View<E> rows) const;

  // Y ← W·Y, where position p stands for row order[p] of Y times factors[p].
  template <Entry E>
  void apply_scattered(std::span<const Index> order, std::span<const double> factors, View<E> y) const;

  Untying inverse() const;
  Untying conjugate() const;

  Buffer encode() const;
  // Throws Failure unless each tie lies in one block.
  static Untying decode(const Tiling& tiling, const Buffer& bytes);
};

}  // namespace farsolve::numeric::low_rank
