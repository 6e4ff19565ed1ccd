#include "numeric/low_rank/ordering/analysis.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The rows, or the columns. If B = R'·A·C' is factored, then S⁻¹ = (C'/C)·B⁻¹·(R'/R).
struct Side {
  Side(const Analysis& analysis, bool rows) : order(rows ? analysis.tiling.rows : analysis.tiling.columns) {
    const auto exponents = rows ? &Scaling::row_exponents : &Scaling::col_exponents;
    for (const Index i : order)
      factors.push_back(
          std::ldexp(1.0, (analysis.balancing.*exponents)[i] - (analysis.scaling.*exponents)[i]));
  }

  const std::vector<Index>& order;
  std::vector<double> factors;
};

}  // namespace

template <Entry E>
Matrix<LowPrecision<E>> Analysis::to_positions(Op op, View<const E> b) const {
  const Side side(*this, op == Op::plain);
  const Matrix<LowPrecision<E>> y(b.rows, b.cols);
  for (Index j = 0; j < b.cols; ++j) {
    for (Index i = 0; i < b.rows; ++i) y(i, j) = LowPrecision<E>(b(side.order[i], j) * side.factors[i]);
  }
  return y;
}

template <Entry E>
Matrix<E> Analysis::from_positions(Op op, View<const LowPrecision<E>> y) const {
  const Side side(*this, op != Op::plain);
  const Matrix<E> x(y.rows, y.cols);
  for (Index j = 0; j < y.cols; ++j) {
    for (Index i = 0; i < y.rows; ++i) x(side.order[i], j) = E(y(i, j)) * side.factors[i];
  }
  return x;
}

#define INSTANTIATE(E)                                                                 \
  template Matrix<LowPrecision<E>> Analysis::to_positions<E>(Op, View<const E>) const; \
  template Matrix<E> Analysis::from_positions<E>(Op, View<const LowPrecision<E>>) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
