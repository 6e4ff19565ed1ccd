#pragma once

#include "numeric/scaling.hpp"

// R·A·X and R·|A|·|X| from the stored rows: what every answer is verified by.
namespace farsolve::numeric {

// Some rows of R·A·X and of R·|A|·|X|, with R the scaling's, which keeps them in range.
template <Entry E>
struct Products {
  Matrix<E> signed_sum;
  Matrix<double> absolute_sum;
};

// Up to this many columns of X, multiply_rows() is as fast on a few rows as on many.
inline constexpr Index kFewColumns = 4;

// Fills the rows of the products that belong to `block`. Shares no code with the factorisation.
template <Entry E>
void multiply_rows(const Scaling& scaling, Index first_row, RowBlock<E> block, In<E> x, View<E> signed_sum,
                   View<double> absolute_sum);

}  // namespace farsolve::numeric
