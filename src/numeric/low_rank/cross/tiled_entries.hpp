#pragma once

#include <functional>

#include "numeric/low_rank/ordering/analysis.hpp"

namespace farsolve::numeric::low_rank {

// Any block of a computed matrix, row after row, with two numbers for a complex entry.
using Fill =
    std::function<void(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out)>;

// Some rows of the tiled matrix T, or some columns, in terms of A's.
struct Selection {
  // They are counted from the block's first.
  static Selection of_rows(const Analysis& analysis, Index block, std::span<const Index> which);
  static Selection of_columns(const Analysis& analysis, Index block, std::span<const Index> which);

  std::vector<Index> of_a;  // with all that they are tied to
  std::vector<double> factors;
  Untying mixing;
  std::vector<Index> wanted;  // among those, if there are ties
};

// T[rows, columns], and its transpose.
template <Entry E>
void evaluate(const Fill& fill, const Selection& rows, const Selection& columns, View<E> out);
template <Entry E>
void evaluate_transposed(const Fill& fill, const Selection& rows, const Selection& columns, View<E> out);

}  // namespace farsolve::numeric::low_rank
