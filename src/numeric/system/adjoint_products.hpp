#pragma once

#include "numeric/system/products.hpp"

namespace farsolve::numeric {

// Sᴴ·Y and |S|ᵀ·|Y| from the stored rows: what an answer to the transposed system is verified by. Every row
// of A adds to every row of these, so they are summed block by block. Shares no code with the factorisation.
template <Entry E>
class AdjointProducts {
 public:
  // Some of the products' rows, which are columns of A. Calls for separate strips may run at the same time.
  struct Strip {
    Index first;
    Index end;
  };

  // `scaling` and `y` must outlive this.
  AdjointProducts(const Scaling& scaling, View<const E> y, Summation summation = Summation::working);

  // The block may be a tile, which begins at `first_col` and covers the strip.
  void add_rows(Strip strip, Index first_row, RowBlock<E> block, Index first_col = 0);
  // Terms that were summed elsewhere, for the rows from `first` on. They cover the strip.
  void add_sums(Strip strip, const Products<E>& terms, Index first);
  const Products<E>& sums() const { return sums_; }

 private:
  bool is_doubled() const { return sums_.remainder.cols > 0; }
  void settle(Index first, Index end);

  const Scaling& scaling_;
  View<const E> y_;
  Products<E> sums_;
  // What the signed sums could not hold, so that their error does not grow with n. If doubled, their
  // remainder.
  Matrix<E> carry_;
};

// Adds to doubled sums, from this row and column on. Their remainders keep what the additions round away.
template <Entry E>
void add_products(View<const E> signed_sum, View<const double> absolute_sum, const Products<E>& to, Index row,
                  Index col = 0);

// Of the sums over separate entries of A, which have one shape.
template <Entry E>
Products<E> sum_of(std::span<const Products<E>> shares);

}  // namespace farsolve::numeric
