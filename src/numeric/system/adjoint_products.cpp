#include "numeric/system/adjoint_products.hpp"

#include "numeric/kernels/blas.hpp"
#include "numeric/system/doubled_products.hpp"
#include "numeric/system/patch.hpp"
#include "numeric/system/summation.hpp"

namespace farsolve::numeric {
namespace {

FARSOLVE_VECTORIZED void add_with_carries(View<const double> terms, View<double> sums, View<double> carries) {
  for (Index k = 0; k < terms.cols; ++k) {
    const double* __restrict const term = terms.column(k);
    double* __restrict const sum = sums.column(k), * __restrict const carry = carries.column(k);
    for (Index i = 0; i < terms.rows; ++i) carry[i] += add_and_return_error(sum[i], term[i]);
  }
}

FARSOLVE_VECTORIZED void add(View<const double> terms, View<double> sums) {
  for (Index k = 0; k < terms.cols; ++k) {
    for (Index i = 0; i < terms.rows; ++i) sums(i, k) += terms(i, k);
  }
}

}  // namespace

template <Entry E>
AdjointProducts<E>::AdjointProducts(const Scaling& scaling, View<const E> y, Summation summation)
    : scaling_(scaling),
      y_(y),
      sums_(Products<E>::zeros(y.rows, y.cols, summation)),
      carry_(is_doubled() ? sums_.remainder : Matrix<E>::zeros(y.rows, y.cols)) {
  require(y.rows == std::ssize(scaling.row_exponents), "y has a row for each of A's");
}

template <Entry E>
void AdjointProducts<E>::add_rows(Strip strip, Index first_row, RowBlock<E> block, Index first_col) {
  require(first_col <= strip.first && strip.end <= first_col + block.n && strip.end <= y_.rows &&
              first_row + block.rows <= y_.rows,
          "the rows and y belong to one system");
  const Matrix<E> patches(kPatchCols, kPatchRows);
  const Matrix<double> abs_patches(kPatchCols, kPatchRows);
  for (Index top = 0; top < block.rows; top += kPatchRows) {
    const RowBlock<E> rows{block.row(top).data(), std::min(kPatchRows, block.rows - top), block.n};
    const View<const E> y = y_.row_range(first_row + top, first_row + top + rows.rows);
    const Matrix<double> abs_y(y.rows, y.cols);
    magnitudes<E>(y, abs_y);
    for (Index first = strip.first; first < strip.end; first += kPatchCols) {
      const Index end = std::min(first + kPatchCols, strip.end);
      const View<E> patch = patches.block(0, 0, end - first, rows.rows);
      const View<double> abs_patch = abs_patches.block(0, 0, end - first, rows.rows);
      fill_patch(scaling_, first_row + top, first, rows, patch, first_col);
      magnitudes<E>(patch, abs_patch);
      is_doubled() ? add_doubled_product<E>(patch, y, sums_, first)
                   : blas::gemm<E>(1, Op::plain, patch, y, 1, carry_.row_range(first, end));
      blas::gemm<double>(1, Op::plain, abs_patch, abs_y, 1, sums_.absolute_sum.row_range(first, end));
      settle(first, end);
    }
  }
}

template <Entry E>
void AdjointProducts<E>::add_sums(Strip strip, const Products<E>& terms, Index first) {
  const Index top = strip.first - first, bottom = strip.end - first;
  add_products<E>(terms.signed_sum.row_range(top, bottom), terms.absolute_sum.row_range(top, bottom),
                  {sums_.signed_sum, sums_.absolute_sum, carry_}, strip.first);
  settle(strip.first, strip.end);
}

template <Entry E>
void AdjointProducts<E>::settle(Index first, Index end) {
  move_into(as_reals(sums_.signed_sum.row_range(first, end)), as_reals(carry_.row_range(first, end)));
}

template <Entry E>
void add_products(View<const E> signed_sum, View<const double> absolute_sum, const Products<E>& to, Index row,
                  Index col) {
  const auto place = [&](const auto& all) { return all.block(row, col, signed_sum.rows, signed_sum.cols); };
  add_with_carries(as_reals(signed_sum), as_reals(place(to.signed_sum)), as_reals(place(to.remainder)));
  add(absolute_sum, place(to.absolute_sum));
}

template <Entry E>
Products<E> sum_of(std::span<const Products<E>> shares) {
  const Index rows = shares[0].signed_sum.rows, cols = shares[0].signed_sum.cols;
  const bool doubled = shares[0].remainder.cols > 0;
  Products<E> total = Products<E>::zeros(rows, cols, Summation::doubled);
  const View<double> sums = as_reals(total.signed_sum), carries = as_reals(total.remainder);
  for (const Products<E>& share : shares) {
    const View<double> terms = as_reals(share.signed_sum), remainders = as_reals(share.remainder);
    for (Index i = 0; i < sums.rows * cols; ++i)
      carries.data[i] +=
          add_and_return_error(sums.data[i], terms.data[i]) + (doubled ? remainders.data[i] : 0);
    for (Index i = 0; i < rows * cols; ++i) total.absolute_sum.data[i] += share.absolute_sum.data[i];
  }
  move_into(sums, carries);
  if (!doubled) total.remainder = Matrix<E>(rows, 0);
  return total;
}

#define INSTANTIATE(E)                                                                                \
  template class AdjointProducts<E>;                                                                  \
  template void add_products<E>(View<const E>, View<const double>, const Products<E>&, Index, Index); \
  template Products<E> sum_of<E>(std::span<const Products<E>>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
