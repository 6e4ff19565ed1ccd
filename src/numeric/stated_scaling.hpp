#pragma once

#include <functional>

#include "numeric/transposed_scaling.hpp"

// The equilibration of a system whose unknowns have stated sizes. It is the usual one, of the matrix that has
// each unknown in units of its size: so it does not depend on the units that the system came in.
namespace farsolve::numeric {

// Of the nearest powers of two. Only their ratios matter, so the least is zero.
std::vector<int> size_exponents_of(std::span<const double> sizes);

// Over all rows of a matrix that has no flaw. Each call uses the exponents of the other side.
struct ScalingPasses {
  std::function<ColumnSizes(const Scaling& of_rows)> measure_columns;
  std::function<std::vector<RowSize>(const Scaling& of_columns)> measure_rows;

  // `a` must outlive it.
  template <Entry E>
  static ScalingPasses of(RowBlock<E> a);
};

// In four passes. The equations' Scaling is `of_transpose` if they are those of Aᵀ, and otherwise
// `of_stored`.
TransposedScaling stated_scaling(const ScalingPasses& passes, const std::vector<int>& size_exponents,
                                 bool transpose);

}  // namespace farsolve::numeric
