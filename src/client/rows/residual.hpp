#pragma once

#include <vector>

#include "client/rows/row_source.hpp"

namespace farsolve::client {

// Of one right-hand side, with each row divided by its largest entry.
struct ScaledNorms {
  long double residual_inf = 0, residual_squares = 0;
  long double rhs_inf = 0, rhs_squares = 0;
};

// Of some rows of one system. Ranges combine by taking the largest, and by adding the squares.
struct Residual {
  double residual_norm = 0;  // ‖b − Ax‖∞
  double matrix_norm = 0;    // ‖A‖∞
  double x_norm = 0;
  double rhs_norm = 0;
  double backward_error = 0;
  double componentwise_error = 0;  // max |b − Ax|ᵢ / (|A||x| + |b|)ᵢ
  double bound = 0;                // of both: 100·n·ε
  bool has_wrong_row = false;      // one over the bound, whose terms are more than rounding noise beside x
  std::vector<ScaledNorms> scaled;

  bool backward_stable() const { return backward_error <= bound && !has_wrong_row; }
  // ‖b − Ax‖ / ‖b‖ once scaled, in the worse norm and for the worst right-hand side.
  double relative_residual() const;
};

// By plain loops in extended precision. Each entry of `b` is read after its row of `a`. Of many
// columns, the componentwise error is the largest, and the norms belong to the largest backward error. They
// would take minutes, so their runs of 32 terms are summed in FP64, which may add about 1e-15 to the errors.
Residual measure_residual(const RowSource& a, const RowSource& b, const RowSource& x, RowRange range);

}  // namespace farsolve::client
