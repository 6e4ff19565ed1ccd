#pragma once

#include <vector>

#include "numeric/scaling.hpp"

// What the kernels of the products with the stored input are given and fill.
namespace farsolve::numeric {

template <Entry E>
struct StoredRow {
  const E* entries;
  int exponent;  // of its scale
};

// Of one row of R·A with one column of X.
template <Entry E>
struct RowSums {
  decltype(widened(E{})) with_signs = 0;
  Wide absolute = 0;
};

// The same, once they have been rounded.
template <Entry E>
struct RoundedSums {
  E with_signs = 0;
  double absolute = 0;
};

// An absolute sum of multiply_wide() is never above the true one, and at most this part below it.
inline constexpr double kAbsoluteSumSlack = 0x1p-14;

struct OutOfRange {
  std::vector<bool> rows, columns;
};

// For many columns, at the speed of a matrix product. The absolute sums are formed in FP32, which halves
// their cost. Those of the rows and columns that it returns are void, since FP32 cannot hold their entries.
// All exponents must be ordinary.
template <Entry E>
OutOfRange multiply_wide(std::span<const int> col_exponents, std::span<const StoredRow<E>> rows,
                         std::span<const E* const> columns, View<RoundedSums<E>> sums, bool only_signed);

}  // namespace farsolve::numeric
