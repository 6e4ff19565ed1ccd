#include "numeric/system/patch.hpp"

#include "core/vectorize.hpp"

namespace farsolve::numeric {
namespace {

// Neither factor's exponent is beyond this, so their product is a normal number.
constexpr int kModestExponent = 500;
bool is_modest(int exponent) { return std::abs(exponent) <= kModestExponent; }

template <Entry E>
FARSOLVE_VECTORIZED void scale_modestly(const E* a, double row_scale, std::span<const double> col_scales,
                                        E* __restrict s) {
  for (std::size_t j = 0; j < col_scales.size(); ++j) s[j] = conjugate(a[j]) * (row_scale * col_scales[j]);
}

}  // namespace

template <Entry E>
void fill_patch(const Scaling& scaling, Index first_row, Index first_col, RowBlock<E> block, View<E> patch,
                Index origin) {
  const auto cols = std::span(scaling.col_exponents).subspan(first_col, patch.rows);
  const bool modest_cols = std::ranges::all_of(cols, is_modest);
  double col_scales[kPatchCols];
  if (modest_cols) std::ranges::transform(cols, col_scales, power_of_two);
  for (Index i = 0; i < patch.cols; ++i) {
    const int row = scaling.row_exponents[first_row + i];
    const E* a = &block.row(i)[first_col - origin];
    if (modest_cols && is_modest(row)) {
      scale_modestly(a, power_of_two(row), std::span(col_scales, patch.rows), patch.column(i));
      continue;
    }
    for (Index j = 0; j < patch.rows; ++j)
      patch(j, i) = E(widened(conjugate(a[j])) * wide_power_of_two(row + cols[j]));
  }
}

#define INSTANTIATE(E) template void fill_patch(const Scaling&, Index, Index, RowBlock<E>, View<E>, Index);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
