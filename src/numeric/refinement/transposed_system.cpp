#include "numeric/refinement/transposed_system.hpp"

#include "numeric/refinement/corrector.hpp"

namespace farsolve::numeric {
namespace {

std::vector<Wide> quotients(std::span<const int> exponents, std::span<const int> of_divisors) {
  std::vector<Wide> powers;
  for (std::size_t i = 0; i < exponents.size(); ++i)
    powers.push_back(wide_power_of_two(exponents[i] - of_divisors[i]));
  return powers;
}

// diag(after)·M·diag(before)·B, where `apply` is M. In between, each column is kept near 1.
template <Entry E>
std::optional<Matrix<E>> rescaled(const RemoteSystem<E>& system, const auto& apply,
                                  std::span<const Wide> before, std::span<const Wide> after,
                                  View<const E> b) {
  Matrix<E> scaled;
  std::vector<Wide> units;
  system.compute([&] {
    scaled = Matrix<E>(b.rows, b.cols);
    for (Index k = 0; k < b.cols; ++k) {
      Wide largest = 0;
      for (Index i = 0; i < b.rows; ++i) largest = std::max(largest, modulus(b(i, k)) * before[i]);
      units.push_back(std::isnormal(largest) ? wide_power_of_two(std::ilogb(largest)) : 1);
      const Wide per_unit = 1 / units[k];
      for (Index i = 0; i < b.rows; ++i) scaled(i, k) = E(widened(b(i, k)) * (before[i] * per_unit));
    }
  });
  const std::optional<Matrix<E>> applied = apply(scaled);
  if (!applied) return std::nullopt;
  require(applied->rows == b.rows && applied->cols == b.cols, "a solve or a product keeps the shape");
  system.compute([&] {
    scaled = Matrix<E>(b.rows, b.cols);
    for (Index k = 0; k < b.cols; ++k) {
      for (Index i = 0; i < b.rows; ++i) scaled(i, k) = E(widened((*applied)(i, k)) * (after[i] * units[k]));
    }
  });
  return scaled;
}

template <Entry E>
void change_each(View<E> a, const auto& changed) {
  for (Index k = 0; k < a.cols; ++k) {
    for (Index i = 0; i < a.rows; ++i) a(i, k) = changed(i, a(i, k));
  }
}

Op other(Op op) { return op == Op::plain ? Op::adjoint : Op::plain; }

template <Entry E>
Matrix<E> unscaled(View<const E> x, std::span<const int> exponents) {
  const Matrix<E> y(x.rows, x.cols);
  for (Index k = 0; k < x.cols; ++k) {
    for (Index i = 0; i < x.rows; ++i) y(i, k) = E(widened(x(i, k)) * wide_power_of_two(-exponents[i]));
  }
  return y;
}

template <Entry E>
RemoteSystem<E> adjoint_system(const RemoteSystem<E>& system, const Scaling& scaling,
                               const Multiply<E>& multiply_adjoint) {
  RemoteSystem<E> adjoint = system;
  adjoint.scaling = scaling;
  adjoint.rescaled = system.scaling.col_exponents != scaling.row_exponents ||
                     system.scaling.row_exponents != scaling.col_exponents;
  const auto &rows = system.scaling.row_exponents, &cols = system.scaling.col_exponents;
  // The factors are of S = R·A·C. For T = R'·Aᴴ·C', T⁻¹ = (R/C')·S⁻ᴴ·(C/R').
  adjoint.solve = [system, equations = quotients(cols, scaling.row_exponents),
                   unknowns = quotients(rows, scaling.col_exponents)](Op op, View<const E> b) {
    const auto solve = std::bind_front(system.solve, other(op));
    return *(op == Op::plain ? rescaled<E>(system, solve, equations, unknowns, b)
                             : rescaled<E>(system, solve, unknowns, equations, b));
  };
  // So is the copy, and T = (R'/C)·Sᴴ·(C'/R).
  if (system.fine) {
    adjoint.fine->multiply = [system, equations = quotients(scaling.row_exponents, cols),
                              unknowns = quotients(scaling.col_exponents, rows)](Op op, View<const E> y) {
      const auto multiply = std::bind_front(system.fine->multiply, other(op));
      return op == Op::plain ? rescaled<E>(system, multiply, unknowns, equations, y)
                             : rescaled<E>(system, multiply, equations, unknowns, y);
    };
  }
  // Mixed residuals are in the scales of the factors.
  if (system.ties) {
    adjoint.ties->mix = [mix = system.ties->mix, equations = quotients(cols, scaling.row_exponents),
                         unknowns = quotients(rows, scaling.col_exponents)](Op op, bool undo, View<E> r) {
      const std::vector<Wide>& factors = op == Op::plain ? equations : unknowns;
      if (!undo) change_each(r, [&](Index i, E entry) { return E(widened(entry) * factors[i]); });
      mix(other(op), undo, r);
      if (undo) change_each(r, [&](Index i, E entry) { return E(widened(entry) / factors[i]); });
    };
  }
  // R'·Aᴴ·x = T·(C'⁻¹·x)
  adjoint.multiply = [multiply_adjoint, compute = system.compute, exponents = scaling.col_exponents](
                         View<const E> x, Summation summation) {
    Matrix<E> y;
    compute([&] { y = unscaled(x, exponents); });
    return multiply_adjoint(y, summation);
  };
  // Tᴴ·y = (C'/R)·S·(R'/C)·y
  adjoint.multiply_adjoint = [system, before = quotients(scaling.row_exponents, cols),
                              after = quotients(scaling.col_exponents, rows)](View<const E> y) {
    return *rescaled<E>(system, std::bind_front(stored_as_copy(system, false).multiply, Op::plain), before,
                        after, y);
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
  if (system.fine) {
    system.fine->multiply = [conjugated, multiply = system.fine->multiply](Op op, View<const Complex> y) {
      const auto product = multiply(op, conjugated(y));
      return product ? std::optional(conjugated(*product)) : std::nullopt;
    };
  }
  if (system.ties) {
    system.ties->mix = [mix = system.ties->mix](Op op, bool undo, View<Complex> r) {
      const auto conjugate_all = [&] {
        change_each(r, [](Index, Complex entry) { return conjugate(entry); });
      };
      conjugate_all(), mix(op, undo, r), conjugate_all();
    };
  }
  system.multiply_adjoint = [conjugated, multiply = system.multiply_adjoint](View<const Complex> y) {
    return conjugated(multiply(conjugated(y)));
  };
  system.multiply = [conjugated, multiply = system.multiply](View<const Complex> x, Summation summation) {
    Products<Complex> products = multiply(conjugated(x), summation);
    products.signed_sum = conjugated(products.signed_sum);
    products.remainder = conjugated(products.remainder);
    return products;
  };
  return system;
}

}  // namespace

template <Entry E>
RemoteSystem<E> transposed_system(const RemoteSystem<E>& system, const Scaling& scaling,
                                  Transposition transposition, const Multiply<E>& multiply_adjoint) {
  RemoteSystem<E> adjoint = adjoint_system(system, scaling, multiply_adjoint);
  if constexpr (std::same_as<E, Complex>) {
    if (transposition == Transposition::plain) return conjugate_system(std::move(adjoint));
  }
  return adjoint;
}

#define INSTANTIATE(E)                                                                              \
  template RemoteSystem<E> transposed_system(const RemoteSystem<E>&, const Scaling&, Transposition, \
                                             const Multiply<E>&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
