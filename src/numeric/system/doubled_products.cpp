// Dot2 of Ogita, Rump and Oishi (SIAM J. Sci. Comput. 26, 2005). The compiler must not fuse its operations.
#include "numeric/system/doubled_products.hpp"

#include "numeric/kernels/blas.hpp"
#include "numeric/system/patch.hpp"
#include "numeric/system/summation.hpp"

namespace farsolve::numeric {
namespace {

FARSOLVE_VECTORIZED void add_multiple(const double* a, double x, Index count, double* __restrict sum,
                                      double* __restrict remainder) {
  for (Index i = 0; i < count; ++i) {
    const double product = a[i] * x;
    remainder[i] += std::fma(a[i], x, -product) + add_and_return_error(sum[i], product);
  }
}

// a·x = a·Re(x) + (i·a)·Im(x)
void add_multiple(const Complex* a, Complex x, Index count, Complex* sum, Complex* remainder) {
  double turned[2 * kPatchCols];
  for (Index i = 0; i < count; ++i) turned[2 * i] = -a[i].imag(), turned[2 * i + 1] = a[i].real();
  double *const sums = reinterpret_cast<double*>(sum), *const remainders =
                                                           reinterpret_cast<double*>(remainder);
  add_multiple(reinterpret_cast<const double*>(a), x.real(), 2 * count, sums, remainders);
  add_multiple(turned, x.imag(), 2 * count, sums, remainders);
}

// R·A·X = S·(C⁻¹·X), and in that form no term is so small that its rounding error underflows.
template <Entry E>
void multiply_doubled(const Scaling& scaling, PlacedRows<E> rows, In<E> x, const Products<E>& sums,
                      Index first) {
  const Index height = rows.block.rows;
  const Matrix<E> adjoints(kPatchCols, height), patches(height, kPatchCols), runs(kPatchCols, x.cols);
  const Matrix<double> abs_patches(height, kPatchCols), abs_runs(kPatchCols, x.cols);
  for (Index left = 0; left < x.rows; left += kPatchCols) {
    const Index width = std::min(kPatchCols, x.rows - left);
    const View<E> patch = patches.col_range(0, width), y = runs.row_range(0, width);
    fill_patch(scaling, rows.first_row, left, rows.block, adjoints.row_range(0, width));
    for (Index j = 0; j < width; ++j) {
      const Wide unscale = wide_power_of_two(-scaling.col_exponents[left + j]);
      for (Index k = 0; k < x.cols; ++k) y(j, k) = E(widened(x(left + j, k)) * unscale);
      for (Index i = 0; i < height; ++i) patch(i, j) = conjugate(adjoints(j, i));
    }
    add_doubled_product<E>(patch, y, sums, first);
    magnitudes<E>(patch, abs_patches), magnitudes<E>(y, abs_runs);
    blas::gemm<double>(1, Op::plain, abs_patches.col_range(0, width), abs_runs.row_range(0, width), 1,
                       sums.absolute_sum.row_range(first, first + height));
  }
}

}  // namespace

template <Entry E>
void add_doubled_product(In<E> a, In<E> x, const Products<E>& sums, Index first) {
  require(a.rows <= kPatchCols && a.cols == x.rows && sums.remainder.cols == x.cols, "a patch fits its sums");
  for (Index k = 0; k < x.cols; ++k) {
    for (Index j = 0; j < a.cols; ++j)
      add_multiple(a.column(j), x(j, k), a.rows, &sums.signed_sum(first, k), &sums.remainder(first, k));
  }
}

template <Entry E>
void multiply_rows_into(const Scaling& scaling, PlacedRows<E> rows, In<E> x, const Products<E>& sums,
                        Index first) {
  const auto [first_row, block] = rows;
  if (sums.remainder.cols == 0) {
    return multiply_rows<E>(scaling, first_row, block, x,
                            sums.signed_sum.row_range(first, first + block.rows),
                            sums.absolute_sum.row_range(first, first + block.rows));
  }
  for (Index top = 0; top < block.rows; top += kPatchRows) {
    const RowBlock<E> some{block.row(top).data(), std::min(kPatchRows, block.rows - top), block.n};
    multiply_doubled<E>(scaling, {first_row + top, some}, x, sums, first + top);
  }
}

#define INSTANTIATE(E)                                                           \
  template void add_doubled_product<E>(In<E>, In<E>, const Products<E>&, Index); \
  template void multiply_rows_into<E>(const Scaling&, PlacedRows<E>, In<E>, const Products<E>&, Index);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
