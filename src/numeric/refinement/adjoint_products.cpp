#include "numeric/refinement/adjoint_products.hpp"

#include "numeric/kernels/blas.hpp"
#include "numeric/refinement/doubled_products.hpp"
#include "numeric/refinement/patch.hpp"
#include "numeric/refinement/summation.hpp"

namespace farsolve::numeric {

template <Entry E>
AdjointProducts<E>::AdjointProducts(const Scaling& scaling, View<const E> y, Summation summation)
    : scaling_(scaling),
      y_(y),
      sums_(Products<E>::zeros(y.rows, y.cols, summation)),
      carry_(is_doubled() ? sums_.remainder : Matrix<E>::zeros(y.rows, y.cols)) {
  require(y.rows == std::ssize(scaling.row_exponents), "y has a row for each of A's");
}

template <Entry E>
void AdjointProducts<E>::add_rows(Strip strip, Index first_row, RowBlock<E> block) {
  require(block.n == y_.rows && first_row + block.rows <= y_.rows, "the rows and y belong to one system");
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
      fill_patch(scaling_, first_row + top, first, rows, patch);
      magnitudes<E>(patch, abs_patch);
      is_doubled() ? add_doubled_product<E>(patch, y, sums_, first)
                   : blas::gemm<E>(1, Op::plain, patch, y, 1, carry_.row_range(first, end));
      blas::gemm<double>(1, Op::plain, abs_patch, abs_y, 1, sums_.absolute_sum.row_range(first, end));
      settle(first, end);
    }
  }
}

template <Entry E>
void AdjointProducts<E>::add_sums(Strip strip, const Products<E>& others) {
  for (Index k = 0; k < y_.cols; ++k) {
    for (Index j = strip.first; j < strip.end; ++j) {
      E term = others.signed_sum(j, k);
      const auto sum = as_reals(std::span(&sums_.signed_sum(j, k), 1));
      for (std::size_t p = 0; double& part : as_reals(std::span(&term, 1)))
        part = add_and_return_error(sum[p++], part);
      carry_(j, k) += is_doubled() ? term + others.remainder(j, k) : term;
      sums_.absolute_sum(j, k) += others.absolute_sum(j, k);
    }
  }
  settle(strip.first, strip.end);
}

template <Entry E>
void AdjointProducts<E>::settle(Index first, Index end) {
  move_into(as_reals(sums_.signed_sum.row_range(first, end)), as_reals(carry_.row_range(first, end)));
}

#define INSTANTIATE(E) template class AdjointProducts<E>;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
