#pragma once

#include "numeric/system/products.hpp"

namespace farsolve::numeric {

// Of a line's sum, beside that of its magnitudes: what float64 leaves of zero.
inline constexpr double kArithmetic = 1e-14;

// Whether short numbers are exact, and no print: nearly all rows, or nearly all columns, sum to zero, far
// more of them than rounding would leave, and the other sums have one sign. It is given some `columns` of A,
// and the sums of all its rows in any scales.
template <Entry E>
bool sums_rule_out_a_print(View<const E> columns, const Products<E>& of_rows);

}  // namespace farsolve::numeric
