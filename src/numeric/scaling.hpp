#pragma once

#include <span>
#include <vector>

#include "numeric/matrix.hpp"

namespace farsolve::numeric {

// Whole rows of A as they are stored: row after row.
struct RowBlock {
  const double* data;
  Index rows;
  Index n;

  std::span<const double> row(Index i) const { return {data + i * n, std::size_t(n)}; }
};

// The equilibration S = R·A·C, where R = diag(2^row_exponents) and C = diag(2^col_exponents).
// It is exact, so it does not depend on how the rows were shared out.
struct Scaling {
  std::vector<int> row_exponents;
  std::vector<int> col_exponents;
  double norm1 = 0;     // ‖S‖₁
  double norm_inf = 0;  // ‖A‖∞ / 2^norm_inf_exponent, which cannot overflow
  int norm_inf_exponent = 0;
  Index zero_row = -1;  // the first, if there is one
  Index zero_col = -1;
};

// What one pass over some of A's rows learns. Surveys of all rows together give the Scaling.
class Survey {
 public:
  explicit Survey(Index n);
  void add(Index first_row, RowBlock block);
  void add(const Survey& other);
  Scaling scaling() const;

  Buffer encode() const;
  static Survey decode(Index n, const Buffer& bytes);
};

// out(i, j) = S(first_row + i, columns[j]), rounded to T.
template <Scalar T>
void scaled_columns(const Scaling& scaling, Index first_row, RowBlock block, std::span<const Index> columns,
                    View<T> out);

}  // namespace farsolve::numeric
