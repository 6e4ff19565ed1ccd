#pragma once

#include "client/rows/row_source.hpp"

namespace farsolve::client {

// Of some rows of one system. Each is a maximum over the rows, so ranges combine by taking the largest.
struct Residual {
  double residual_norm = 0;  // ‖b − Ax‖∞
  double matrix_norm = 0;    // ‖A‖∞
  double x_norm = 0;
  double rhs_norm = 0;
  double componentwise_error = 0;  // max |b − Ax|ᵢ / (|A||x| + |b|)ᵢ

  double backward_error() const {
    return residual_norm == 0 ? 0 : residual_norm / (matrix_norm * x_norm + rhs_norm);
  }
};

// By plain loops in extended precision. Each entry of `b` is read after its row of `a`. Of many
// columns, the componentwise error is the largest, and the norms belong to the largest backward error. They
// would take minutes, so their runs of 32 terms are summed in FP64, which may add about 1e-15 to the errors.
Residual measure_residual(const RowSource& a, const RowSource& b, const RowSource& x, RowRange range);

}  // namespace farsolve::client
