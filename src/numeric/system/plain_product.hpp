#pragma once

#include "numeric/system/remote_system.hpp"

// A·X itself, for a user, from the scaled products that verify answers.
namespace farsolve::numeric {

// `multiply` gives diag(2^after)·M·diag(2^before)·X, and the same of the moduli.
template <Entry E>
struct ScaledMatrix {
  Multiply<E> multiply;
  std::span<const int> before, after;  // empty for zeros
  std::function<void(std::function<void()>)> compute = [](const std::function<void()>& work) { work(); };
};

inline constexpr char kProductOverflows[] = "an entry of the product is too large for float64";

// M·X, in one call. No gate follows, so that call has one more column, the sum of the others in unequal
// weights, which its product must be too (Huang and Abraham, 1984). Throws Failure: `corrupt` if it is not,
// and `invalid` if an entry is too large for FP64.
template <Entry E>
Matrix<E> plain_product(const ScaledMatrix<E>& m, View<const E> x);

}  // namespace farsolve::numeric
