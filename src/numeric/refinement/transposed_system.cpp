#include "numeric/refinement/transposed_system.hpp"

namespace farsolve::numeric {
namespace {

// C·Aᵀ·R = (C·2ᵐ)·Aᵀ·(R/2ᵐ). The gate expects the least of the columns' exponents to be zero, as in any
// Scaling.
Scaling exchange_rows_and_columns(const Scaling& scaling) {
  const int least = std::ranges::min(scaling.row_exponents);
  Scaling exchanged{.row_exponents = scaling.col_exponents, .col_exponents = scaling.row_exponents};
  for (int& exponent : exchanged.row_exponents) exponent += least;
  for (int& exponent : exchanged.col_exponents) exponent -= least;
  return exchanged;
}

// ‖Sᵀ‖₁ = ‖S‖∞ is the largest entry of R·|A|·(C·1). The unit keeps C·1 within FP64's range.
template <Entry E>
double largest_row_sum(const RemoteSystem<E>& system) {
  const std::vector<int>& exponents = system.scaling.col_exponents;
  const int unit = std::min(0, 1000 - std::ranges::max(exponents));
  const Matrix<E> x(system.n(), 1);
  for (Index j = 0; j < x.rows; ++j) x(j, 0) = std::ldexp(1.0, exponents[j] + unit);
  return std::ldexp(max_abs<double>(system.multiply(x).absolute_sum), -unit);
}

// ‖Aᵀ‖∞ is the largest entry of |A|ᵀ·1, which is R'⁻¹·|S|ᵀ·C'⁻¹·1 for the exchanged scaling R' and C'.
template <Entry E>
Wide largest_column_sum(const Scaling& exchanged, const MultiplyAdjoint<E>& multiply_adjoint) {
  const Matrix<E> y(std::ssize(exchanged.col_exponents), 1);
  for (Index i = 0; i < y.rows; ++i) y(i, 0) = std::ldexp(1.0, -exchanged.col_exponents[i]);
  const Matrix<double> sums = multiply_adjoint(y).absolute_sum;
  Wide largest = 0;
  for (Index j = 0; j < y.rows; ++j)
    largest = std::max(largest, sums(j, 0) * wide_power_of_two(-exchanged.row_exponents[j]));
  return largest;
}

template <Entry E>
Matrix<E> unscaled(View<const E> x, std::span<const int> exponents) {
  const Matrix<E> y(x.rows, x.cols);
  for (Index k = 0; k < x.cols; ++k) {
    for (Index i = 0; i < x.rows; ++i) y(i, k) = E(widened(x(i, k)) * wide_power_of_two(-exponents[i]));
  }
  return y;
}

template <Entry E>
RemoteSystem<E> adjoint_system(const RemoteSystem<E>& system, const MultiplyAdjoint<E>& multiply_adjoint) {
  RemoteSystem<E> adjoint = system;
  Scaling& scaling = adjoint.scaling = exchange_rows_and_columns(system.scaling);
  Wide norm_inf = 0;
  system.both([&] { scaling.norm1 = largest_row_sum(system); },
              [&] { norm_inf = largest_column_sum(scaling, multiply_adjoint); });
  validate(std::isnormal(norm_inf) && std::isnormal(scaling.norm1), "a matrix that was factored has norms");
  scaling.norm_inf_exponent = std::ilogb(norm_inf);
  scaling.norm_inf = double(norm_inf * wide_power_of_two(-scaling.norm_inf_exponent));

  adjoint.solve = [solve = system.solve](Op op, View<const E> b) {
    return solve(op == Op::plain ? Op::adjoint : Op::plain, b);
  };
  // R'·Aᴴ·x = Sᴴ·(C'⁻¹·x)
  adjoint.multiply = [multiply_adjoint, compute = system.compute,
                      exponents = scaling.col_exponents](View<const E> x) {
    Matrix<E> y;
    compute([&] { y = unscaled(x, exponents); });
    return multiply_adjoint(y);
  };
  return adjoint;
}

// conj(M)·x = conj(M·conj(x))
RemoteSystem<Complex> conjugate_system(RemoteSystem<Complex> system) {
  const auto conjugated = [compute = system.compute](View<const Complex> a) {
    const Matrix<Complex> result(a.rows, a.cols);
    compute([&] {
      for (Index k = 0; k < a.cols; ++k) {
        for (Index i = 0; i < a.rows; ++i) result(i, k) = conjugate(a(i, k));
      }
    });
    return result;
  };
  system.solve = [conjugated, solve = system.solve](Op op, View<const Complex> b) {
    return conjugated(solve(op, conjugated(b)));
  };
  system.multiply = [conjugated, multiply = system.multiply](View<const Complex> x) {
    Products<Complex> products = multiply(conjugated(x));
    products.signed_sum = conjugated(products.signed_sum);
    return products;
  };
  return system;
}

}  // namespace

template <Entry E>
RemoteSystem<E> transposed_system(const RemoteSystem<E>& system, Transposition transposition,
                                  const MultiplyAdjoint<E>& multiply_adjoint) {
  RemoteSystem<E> adjoint = adjoint_system(system, multiply_adjoint);
  if constexpr (std::same_as<E, Complex>) {
    if (transposition == Transposition::plain) return conjugate_system(std::move(adjoint));
  }
  return adjoint;
}

#define INSTANTIATE(E)                                                              \
  template RemoteSystem<E> transposed_system(const RemoteSystem<E>&, Transposition, \
                                             const MultiplyAdjoint<E>&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
