#include "numeric/refinement/gate.hpp"

namespace farsolve::numeric {
namespace {

// If the scales are estimated, the promise holds even if some row has entries that are so many times larger
// than any that were seen.
constexpr double kMostUnseen = 1e4;

std::vector<Wide> powers_of_two(const std::vector<int>& exponents, int sign) {
  std::vector<Wide> powers;
  for (const int exponent : exponents) powers.push_back(wide_power_of_two(sign * exponent));
  return powers;
}

struct Norms {
  Wide one = 0;
  Wide squares = 0;
  Wide inf = 0;

  Wide two() const { return std::sqrt(squares); }
  void add(Wide magnitude) {
    one += magnitude;
    squares += magnitude * magnitude;
    inf = std::max(inf, magnitude);
  }
};

}  // namespace

template <Entry E>
Gate<E>::Gate(const RemoteSystem<E>& system)
    : system_(system),
      n_(system.n()),
      row_scale_(powers_of_two(system.scaling.row_exponents, 1)),
      row_unscale_(powers_of_two(system.scaling.row_exponents, -1)),
      col_scale_(powers_of_two(system.scaling.col_exponents, 1)),
      col_unscale_(powers_of_two(system.scaling.col_exponents, -1)),
      unmended_row_scale_(powers_of_two(system.scaling.unmended_row_exponents, 1)) {}

template <Entry E>
Trial<E> Gate<E>::scale(std::span<const E> b) const {
  Wide largest = 0;
  for (Index i = 0; i < n_; ++i) largest = std::max(largest, modulus(widened(b[i])) * row_scale_[i]);
  Trial<E> trial{.c = Vector<E>(n_), .unit = wide_power_of_two(std::ilogb(largest)), .y = Vector<E>(n_)};
  const Wide per_unit = 1 / trial.unit;
  for (Index i = 0; i < n_; ++i) trial.c[i] = E(widened(b[i]) * row_scale_[i] * per_unit);
  return trial;
}

// x ← C·y·unit in FP64, and y ← what that x stands for.
template <Entry E>
bool Gate<E>::round_through(Vector<E>& y, Wide unit, std::span<E> x) const {
  const Wide per_unit = 1 / unit;
  bool exact = true;
  for (Index j = 0; j < n_; ++j) {
    x[j] = E(widened(y[j]) * col_scale_[j] * unit);
    const E rounded = E(widened(x[j]) * per_unit * col_unscale_[j]);
    exact &= rounded == y[j];
    y[j] = rounded;
  }
  return exact;
}

template <Entry E>
bool Gate<E>::unscale(Trial<E>& trial, std::span<E> x) const {
  return round_through(trial.y, trial.unit, x);
}

// x ← C·y·unit for a unit, which it returns, such that neither x nor R·|A|·|x| overflows.
template <Entry E>
Wide Gate<E>::fit_into_range(Trial<E>& trial, std::span<E> x) const {
  constexpr int kHighest = 1000;
  Wide largest = 1;
  for (Index j = 0; j < n_; ++j) largest = std::max(largest, modulus(widened(trial.y[j])) * col_scale_[j]);
  const Wide unit = std::isinf(largest) ? 1 : wide_power_of_two(std::min(0, kHighest - std::ilogb(largest)));
  round_through(trial.y, unit, x);
  return unit;
}

template <Entry E>
std::vector<Measurement<E>> Gate<E>::measure(std::span<Trial<E>* const> trials, Summation summation) const {
  const Matrix<E> x(n_, std::ssize(trials));
  std::vector<Wide> units;
  system_.compute([&] {
    for (Index k = 0; k < x.cols; ++k)
      units.push_back(fit_into_range(*trials[k], std::span(x.column(k), n_)));
  });
  const Products<E> products = system_.multiply(x, summation);
  const auto fits = [&](const auto& sum) { return sum.rows == n_ && sum.cols == x.cols; };
  require(fits(products.signed_sum) && fits(products.absolute_sum) &&
              (summation == Summation::working || fits(products.remainder)),
          "the products have the shape of x");
  std::vector<Measurement<E>> measurements;
  system_.compute([&] {
    for (Index k = 0; k < x.cols; ++k) measurements.push_back(compare(*trials[k], products, k, units[k]));
  });
  return measurements;
}

// The products are S·y·unit and |S|·|y|·unit. The trial's own unit cancels in every ratio.
template <Entry E>
Measurement<E> Gate<E>::compare(const Trial<E>& trial, const Products<E>& products, Index column,
                                Wide unit) const {
  const E* const product = products.signed_sum.column(column);
  const double* const magnitude = products.absolute_sum.column(column);
  Norms y, x, c, b, r, unscaled_r, sizes, unmended_r, unmended_c;
  for (Index i = 0; i < n_; ++i) {
    const Wide unknown = modulus(widened(trial.y[i])), rhs = modulus(widened(trial.c[i]));
    y.add(unknown), x.add(unknown * col_scale_[i]);
    c.add(rhs), b.add(rhs * row_unscale_[i]);
  }

  // Arioli, Demmel and Duff (1989) measure a row whose terms all vanish beside ‖y‖ against ‖y‖ instead.
  // We do so only if its residual is below the rounding of y too.
  const Wide vanishing_size = 1000 * n_ * kEpsilon * y.inf, vanishing_residual = kEpsilon * y.inf;
  const Wide per_unit = 1 / unit;
  Wide unguarded = 0, guarded = 0, rounded_size = 0;
  bool any_vanishes = false;
  Measurement<E> result{
      .residual = Vector<E>(n_), .row_errors = std::vector<float>(n_), .terms = std::vector<double>(n_)};
  for (Index i = 0; i < n_; ++i) {
    auto residual = widened(trial.c[i]) - widened(product[i]) * per_unit;
    if (products.remainder.cols > 0) residual -= widened(products.remainder(i, column)) * per_unit;
    result.terms[i] = double(magnitude[i] * per_unit);
    const Wide error = modulus(residual);
    const Wide size = magnitude[i] * per_unit + modulus(widened(trial.c[i]));
    result.residual[i] = E(residual);
    if (trial.c[i] != E(0) || products.remainder.cols == 0) rounded_size = std::max(rounded_size, size);
    r.add(error), unscaled_r.add(error * row_unscale_[i]), sizes.add(size);
    if (!unmended_row_scale_.empty()) {
      const Wide factor = unmended_row_scale_[i] * row_unscale_[i];
      unmended_r.add(factor * (error + (products.remainder.cols == 0 ? kEpsilon * size : 0)));
      unmended_c.add(factor * modulus(widened(trial.c[i])));
    }
    if (error == 0) continue;
    const bool vanishes = size <= vanishing_size && error <= vanishing_residual;
    const Wide ratio = std::abs(error / size);
    result.row_errors[i] = float(ratio);
    any_vanishes |= vanishes;
    result.needs_zeros |= trial.c[i] == E(0) && ratio > 0.1;
    unguarded = std::max(unguarded, ratio);
    guarded = std::max(guarded, vanishes ? error / (size + y.inf) : ratio);
  }
  if (!std::isfinite(y.one + r.one + sizes.one)) return result;

  const Scaling& scaling = system_.scaling;
  const Wide norm_a = scaling.norm_inf * wide_power_of_two(scaling.norm_inf_exponent);
  // The roundings of a row's terms add up as squares, and no term is much larger than ‖y‖∞.
  // A user who checks x with plain sums sees √n times more, and should not see a large residual either.
  // The cap keeps a condition of 1e12 solvable at any n. A row with no load, such as a sum of reactions,
  // needs no such allowance once its residual is known exactly.
  const Wide rounding = std::clamp(std::sqrt(n_) / 6, 0.5, 25.0) * kEpsilon * std::sqrt(y.inf * rounded_size);
  const Wide relative = std::max((r.inf + rounding) / c.inf, (r.two() + rounding) / c.two());
  const Wide unmended =
      unmended_c.inf > 0 ? std::max(unmended_r.inf / unmended_c.inf, unmended_r.two() / unmended_c.two()) : 0;
  result.errors = {
      .normwise = double(unscaled_r.inf / (norm_a * x.inf + b.inf)),
      .unguarded = double(unguarded),
      .guarded = double(guarded),
      .componentwise = double(unguarded <= bound() ? unguarded : guarded),
      .scaled_normwise = double(r.one / (scaling.norm1 * y.one + c.one)),
      .residual = double(r.two()),
      .relative_residual = double(relative),
      .promised_residual = double(std::max(relative, unmended * (scaling.estimated ? kMostUnseen : 1))),
      .size = double(y.inf),
      .stiffness = double(r.two() / y.two()),
      .largest_residual = double(r.inf),
      .largest_terms = double(sizes.inf),
      .has_vanishing_rows = any_vanishes};
  return result;
}

#define INSTANTIATE(E) template class Gate<E>;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
