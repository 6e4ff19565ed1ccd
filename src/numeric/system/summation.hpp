#pragma once

#include "core/vectorize.hpp"
#include "numeric/entry.hpp"

// What the products with the stored input share.
namespace farsolve::numeric {

template <Entry E>
FARSOLVE_VECTORIZED void magnitudes(View<const E> from, View<double> to) {
  for (Index k = 0; k < from.cols; ++k) {
    for (Index j = 0; j < from.rows; ++j) to(j, k) = modulus(from(j, k));
  }
}

// Knuth's two-sum.
[[gnu::always_inline]] inline double add_and_return_error(double& sum, double term) {
  const double before = sum, total = before + term, taken = total - before;
  sum = total;
  return (before - (total - taken)) + (term - taken);
}

// `carry` is left with what `sum` could not hold.
FARSOLVE_VECTORIZED inline void move_into(View<double> sum, View<double> carry) {
  for (Index k = 0; k < sum.cols; ++k) {
    for (Index i = 0; i < sum.rows; ++i) carry(i, k) = add_and_return_error(sum(i, k), carry(i, k));
  }
}

}  // namespace farsolve::numeric
