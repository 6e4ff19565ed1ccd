#include "numeric/refinement/adjoint_products.hpp"

#include "numeric/kernels/blas.hpp"
#include "numeric/refinement/summation.hpp"

namespace farsolve::numeric {
namespace {

// A patch of S stays in the cache, and a sum over its rows is short enough to need no compensation.
constexpr Index kPatchRows = 64, kPatchCols = 256;

// Neither factor's exponent is beyond this, so their product is a normal number.
constexpr int kModestExponent = 500;
bool is_modest(int exponent) { return std::abs(exponent) <= kModestExponent; }

template <Entry E>
FARSOLVE_VECTORIZED void scale_modestly(const E* a, double row_scale, std::span<const double> col_scales,
                                        E* __restrict s) {
  for (std::size_t j = 0; j < col_scales.size(); ++j) s[j] = conjugate(a[j]) * (row_scale * col_scales[j]);
}

// patch ← the adjoint of S(first_row…, first_col…), where `block` begins at that row.
template <Entry E>
void fill_patch(const Scaling& scaling, Index first_row, Index first_col, RowBlock<E> block, View<E> patch) {
  const auto cols = std::span(scaling.col_exponents).subspan(first_col, patch.rows);
  const bool modest_cols = std::ranges::all_of(cols, is_modest);
  double col_scales[kPatchCols];
  if (modest_cols) std::ranges::transform(cols, col_scales, power_of_two);
  for (Index i = 0; i < patch.cols; ++i) {
    const int row = scaling.row_exponents[first_row + i];
    const E* a = &block.row(i)[first_col];
    if (modest_cols && is_modest(row)) {
      scale_modestly(a, power_of_two(row), std::span(col_scales, patch.rows), patch.column(i));
      continue;
    }
    for (Index j = 0; j < patch.rows; ++j)
      patch(j, i) = E(widened(conjugate(a[j])) * wide_power_of_two(row + cols[j]));
  }
}

}  // namespace

template <Entry E>
AdjointProducts<E>::AdjointProducts(const Scaling& scaling, View<const E> y)
    : scaling_(scaling),
      y_(y),
      sums_{Matrix<E>::zeros(y.rows, y.cols), Matrix<double>::zeros(y.rows, y.cols)},
      carry_(Matrix<E>::zeros(y.rows, y.cols)) {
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
      blas::gemm<E>(1, Op::plain, patch, y, 1, carry_.row_range(first, end));
      blas::gemm<double>(1, Op::plain, abs_patch, abs_y, 1, sums_.absolute_sum.row_range(first, end));
      settle(first, end);
    }
  }
}

template <Entry E>
void AdjointProducts<E>::add_sums(Strip strip, const Products<E>& others) {
  for (Index k = 0; k < y_.cols; ++k) {
    for (Index j = strip.first; j < strip.end; ++j) {
      carry_(j, k) += others.signed_sum(j, k);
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
