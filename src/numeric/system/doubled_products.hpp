#pragma once

#include "numeric/system/products.hpp"

// Products with twice the digits of FP64, for residuals that are smaller than the rounding of their terms.
namespace farsolve::numeric {

// Adds A·X to the signed sums and their remainders, from row `first` on.
template <Entry E>
void add_doubled_product(In<E> a, In<E> x, const Products<E>& sums, Index first);

// As multiply_rows(), in either summation. It fills the block's rows of `sums`, which are zeros, from `first`
// on. If they are doubled, it adds to them, so that the rows may come in tiles.
template <Entry E>
void multiply_rows_into(const Scaling& scaling, PlacedRows<E> rows, In<E> x, const Products<E>& sums,
                        Index first);

}  // namespace farsolve::numeric
