#include "numeric/stated_scaling.hpp"

#include "core/validation.hpp"

namespace farsolve::numeric {
namespace {

TransposedScaling for_transpose(const ScalingPasses& passes, const std::vector<int>& sizes) {
  const std::vector<int> zeros(sizes.size());
  const ColumnSizes equations = passes.measure_columns({sizes, zeros});
  TransposedScaling scaling(equations, passes.measure_rows(equations.scaling()));
  scaling.of_transpose.size_exponents = sizes;
  const ColumnSizes as_sent = passes.measure_columns({zeros, zeros});
  scaling.of_transpose.set_norm_inf(as_sent.largest_sum());
  const Scaling unstated = TransposedScaling(as_sent, passes.measure_rows(as_sent.scaling())).of_transpose;
  scaling.of_transpose.unstated_row_exponents = unstated.row_exponents;
  scaling.of_transpose.unstated_col_exponents = unstated.col_exponents;
  return scaling;
}

TransposedScaling for_stored(const ScalingPasses& passes, const std::vector<int>& sizes) {
  const std::vector<int> zeros(sizes.size());
  Scaling scaling{.col_exponents = zeros}, balancing;
  for (const RowSize& row : passes.measure_rows({zeros, sizes})) {
    row.check();
    scaling.row_exponents.push_back(int(row.exponent));
    balancing.row_exponents.push_back(row.exponent_by_sum());
  }
  const ColumnSizes unknowns = passes.measure_columns(scaling);
  scaling.col_exponents = balancing.col_exponents = unknowns.scaling().col_exponents;
  scaling.size_exponents = sizes;
  scaling.norm1 = unknowns.scaled_norm1();
  Wide norm_inf = 0;
  for (const RowSize& row : passes.measure_rows({zeros, zeros})) {
    row.check();
    norm_inf = std::max(norm_inf, row.sum * wide_power_of_two(-int(row.exponent)));
    scaling.unstated_row_exponents.push_back(int(row.exponent));
  }
  scaling.unstated_col_exponents =
      passes.measure_columns({scaling.unstated_row_exponents, zeros}).scaling().col_exponents;
  scaling.set_norm_inf(norm_inf);
  return {{}, scaling, balancing};
}

}  // namespace

std::vector<int> size_exponents_of(std::span<const double> sizes) {
  const Wide least = std::ranges::min(sizes);
  std::vector<int> exponents;
  for (const double size : sizes) exponents.push_back(std::ilogb(size / least * std::sqrt(Wide(2))));
  return exponents;
}

template <Entry E>
ScalingPasses ScalingPasses::of(RowBlock<E> a) {
  return {[a](const Scaling& of_rows) {
            ColumnSizes columns(a.n);
            columns.add(a, of_rows.row_exponents);
            return columns;
          },
          [a](const Scaling& of_columns) {
            std::vector<RowSize> rows(a.rows);
            numeric::measure_rows(of_columns, a, std::span(rows));
            return rows;
          }};
}

template ScalingPasses ScalingPasses::of(RowBlock<double>);
template ScalingPasses ScalingPasses::of(RowBlock<Complex>);

TransposedScaling stated_scaling(const ScalingPasses& passes, const std::vector<int>& size_exponents,
                                 bool transpose) {
  return (transpose ? for_transpose : for_stored)(passes, size_exponents);
}

}  // namespace farsolve::numeric
