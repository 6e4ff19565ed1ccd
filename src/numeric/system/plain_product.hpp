#pragma once

#include "numeric/system/remote_system.hpp"

// A·X itself, for a user. It is formed in no scales at all, since any would let some term underflow or
// overflow that a plain loop gets right.
namespace farsolve::numeric {

// The scaling in which the products with the rows are A·X and |A|·|X|. Its columns' exponents do not enter
// those: they only bound the entries, for the kernel of many columns.
Scaling without_row_scales(const Scaling& scaling);

template <Entry E>
struct PlainMatrix {
  std::function<Products<E>(View<const E> x)> multiply;  // M·X and |M|·|X|
  std::function<void(std::function<void()>)> compute = [](const std::function<void()>& work) { work(); };
};

inline constexpr char kProductOverflows[] = "an entry of the product is too large for float64";

// M·X, in one call. No gate follows, so that call has one more column, the sum of the others in unequal
// weights, which its product must be too (Huang and Abraham, 1984). Throws Failure: `corrupt` if it is not,
// and `invalid` if an entry is too large for FP64.
template <Entry E>
Matrix<E> plain_product(const PlainMatrix<E>& m, View<const E> x);

// A·X and |A|·|X| from the system's own products, beside workers of a release that has no others. It loses
// terms that are under 10⁻⁴²⁰ times a row's largest entry times a column's.
template <Entry E>
Products<E> unscaled_products(const RemoteSystem<E>& system, View<const E> x);

}  // namespace farsolve::numeric
