#pragma once

#include <span>

#include "numeric/kernels.hpp"

// Our own kernels for real matrices, on CPUs with AVX-512. They pack each operand once, or not at all,
// where a library would pack it again for every call (journal/0180). In FP32, subnormal numbers count as
// zero.
namespace farsolve::numeric::avx512 {

// The kernels take this many columns at a time.
inline constexpr Index kWidth = 8;

bool available();

// C -= A·B
template <std::floating_point T>
void subtract_product(View<T> c, In<T> a, In<T> b);

// Partial pivoting on a copy of A, for rows ≥ cols. Row k changed places with row swaps[k]. Returns the
// transpose of the pivot rows' L and U.
template <std::floating_point T>
Matrix<T> factor(View<const T> a, std::span<Index> swaps);

// Column order[k] of B ← column k of B·U⁻¹·L⁻¹. The identity pads `lu` to a multiple of kWidth.
template <std::floating_point T>
void solve_from_right(View<const T> lu, std::span<const Index> order, View<T> b);

}  // namespace farsolve::numeric::avx512
