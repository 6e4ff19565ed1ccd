#include "numeric/gate/gate.hpp"

namespace farsolve::numeric {
namespace {

// Within these powers of two, FP64 holds every product and square of a comparison, and is much the quicker.
constexpr int kModestScale = 100;
constexpr double kModestNorm = 0x1p200;
// In any of our scales, the moduli in a row of S add up to more.
constexpr double kLeastRowSum = 0.25;

bool are_modest(const std::vector<int>& exponents) {
  return std::ranges::all_of(exponents, [](int exponent) { return std::abs(exponent) <= kModestScale; });
}

bool is_modest(double norm) { return norm == 0 || (1 / kModestNorm <= norm && norm <= kModestNorm); }

template <class Real>
Real power(int exponent) {
  if constexpr (std::same_as<Real, double>) return power_of_two(exponent);
  return Real(wide_power_of_two(exponent));
}

template <class Real>
struct Norms {
  Real one = 0;
  Real squares = 0;
  Real inf = 0;

  Wide two() const { return std::sqrt(squares); }
  void add(Real magnitude) {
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
      has_modest_scales_(are_modest(rows_) && are_modest(cols_) && are_modest(unmended_rows_)) {}

template <Entry E>
Trial<E> Gate<E>::scale(std::span<const E> b) const {
  Wide largest = 0;
  for (Index i = 0; i < n_; ++i) largest = std::max(largest, modulus(widened(b[i])) * power<Wide>(rows_[i]));
  Trial<E> trial{.c = Vector<E>(n_), .unit = wide_power_of_two(std::ilogb(largest)), .y = Vector<E>(n_)};
  const Wide per_unit = 1 / trial.unit;
  for (Index i = 0; i < n_; ++i) trial.c[i] = E(widened(b[i]) * power<Wide>(rows_[i]) * per_unit);
  return trial;
}

// x ← C·y·unit in FP64, and y ← what that x stands for.
template <Entry E>
bool Gate<E>::round_through(Vector<E>& y, Wide unit, std::span<E> x) const {
  const Wide per_unit = 1 / unit;
  bool exact = true;
  for (Index j = 0; j < n_; ++j) {
    x[j] = E(widened(y[j]) * power<Wide>(cols_[j]) * unit);
    const E rounded = E(widened(x[j]) * per_unit * power<Wide>(-cols_[j]));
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
  for (Index j = 0; j < n_; ++j)
    largest = std::max(largest, modulus(widened(trial.y[j])) * power<Wide>(cols_[j]));
  const Wide unit = std::isinf(largest) ? 1 : wide_power_of_two(std::min(0, kHighest - std::ilogb(largest)));
  round_through(trial.y, unit, x);
  return unit;
}

template <Entry E>
std::vector<Measurement<E>> Gate<E>::measure(std::span<Trial<E>* const> trials, Summation summation) const {
  const Index count = std::ssize(trials);
  const bool wants_sizes = !is_by_factors(summation) && row_sums_.empty();
  // Otherwise the rows were scaled first, and R·|A|·1 shows their sizes too.
  const bool wants_scales =
      wants_sizes && !(system_.scaling.size_exponents.empty() && unmended_rows_.empty());
  const Matrix<E> x(n_, count + wants_sizes + wants_scales);
  std::vector<Wide> units;
  std::optional<Wide> unit_of_scales;
  system_.compute([&] {
    for (Index k = 0; k < count; ++k) units.push_back(fit_into_range(*trials[k], std::span(x.column(k), n_)));
    if (wants_sizes) std::fill_n(x.column(count), n_, E(1));
    if (!wants_scales) return;
    Trial<E> ones{.y = Vector<E>(n_, E(1))};
    unit_of_scales = fit_into_range(ones, std::span(x.column(count + 1), n_));
  });
  const Products<E> products = system_.multiply(x, summation);
  const auto fits = [&](const auto& sum) { return sum.rows == n_ && sum.cols == x.cols; };
  require(fits(products.signed_sum) && fits(products.absolute_sum) &&
              (summation != Summation::doubled || fits(products.remainder)),
          "the products have the shape of x");
  if (wants_sizes && row_sums_.empty()) take_sizes(products, count, unit_of_scales);
  std::vector<Measurement<E>> measurements;
  system_.compute([&] {
    for (Index k = 0; k < count; ++k) {
      auto quick =
          has_modest_scales_ && units[k] == 1 ? compare<double>(*trials[k], products, k, 1) : std::nullopt;
      measurements.push_back(quick ? std::move(*quick) : *compare<Wide>(*trials[k], products, k, units[k]));
    }
  });
  return measurements;
}

// From R·|A|·1, and |S|·1·unit if that follows it. All are lower bounds, so they never flatter an x.
template <Entry E>
void Gate<E>::take_sizes(const Products<E>& products, Index column,
                         std::optional<Wide> unit_of_scales) const {
  row_sums_.assign(products.absolute_sum.column(column), products.absolute_sum.column(column) + n_);
  const Wide least_scale = power<Wide>(std::ranges::min(cols_));
  norm_ = 0;
  for (Index i = 0; i < n_; ++i) {
    const Wide sum = std::isfinite(row_sums_[i]) ? row_sums_[i] : 0;
    norm_ = std::max(norm_, sum * power<Wide>(-rows_[i]));
    const Wide scaled =
        unit_of_scales ? products.absolute_sum(i, column + 1) / *unit_of_scales : sum * least_scale;
    row_sizes_.push_back(float(std::min<Wide>(scaled / kLeastRowSum, 1)));
  }
}

// The products are S·y·unit and |S|·|y|·unit. The trial's own unit cancels in every ratio.
template <Entry E>
template <class Real>
std::optional<Measurement<E>> Gate<E>::compare(const Trial<E>& trial, const Products<E>& products,
                                               Index column, Real unit) const {
  const E* const product = products.signed_sum.column(column);
  const double* const magnitude = products.absolute_sum.column(column);
  using Number = std::conditional_t<std::floating_point<E>, Real, std::complex<Real>>;
  Norms<Real> y, x, c, b, r, unscaled_r, sizes, unscaled_sizes, unmended_r, unmended_c;
  for (Index i = 0; i < n_; ++i) {
    const Real unknown = modulus(Number(trial.y[i])), rhs = modulus(Number(trial.c[i]));
    y.add(unknown), x.add(unknown * power<Real>(cols_[i]));
    c.add(rhs), b.add(rhs * power<Real>(-rows_[i]));
  }

  // Arioli, Demmel and Duff (1989) measure a row whose terms all vanish beside ‖y‖ against ‖y‖ instead.
  // We do so only if its residual is below the rounding of y too.
  const Real vanishing_size = 1000 * n_ * kEpsilon * y.inf, vanishing_residual = kEpsilon * y.inf;
  const Real per_unit = 1 / unit;
  Real unguarded = 0, guarded = 0, rounded_size = 0;
  bool any_vanishes = false;
  Measurement<E> result{
      .residual = Vector<E>(n_), .row_errors = std::vector<float>(n_), .terms = std::vector<double>(n_)};
  for (Index i = 0; i < n_; ++i) {
    auto residual = Number(trial.c[i]) - Number(product[i]) * per_unit;
    if (products.remainder.cols > 0) residual -= Number(products.remainder(i, column)) * per_unit;
    result.terms[i] = double(magnitude[i] * per_unit);
    const Real error = modulus(residual);
    const Real size = magnitude[i] * per_unit + modulus(Number(trial.c[i]));
    result.residual[i] = E(residual);
    if (trial.c[i] != E(0) || products.remainder.cols == 0) rounded_size = std::max(rounded_size, size);
    r.add(error), unscaled_r.add(error * power<Real>(-rows_[i])), sizes.add(size);
    unscaled_sizes.add(size * power<Real>(-rows_[i]));
    if (!unmended_rows_.empty()) {
      const Real factor = power<Real>(unmended_rows_[i]) * power<Real>(-rows_[i]);
      unmended_r.add(factor * (error + (products.remainder.cols == 0 ? kEpsilon * size : 0)));
      // An entry that no estimate has seen makes its row's load count for less.
      const Real unseen =
          !system_.scaling.estimated || row_sums_.empty() ? 1 : std::max<Real>(1, factor * row_sums_[i] / 2);
      unmended_c.add(factor * modulus(Number(trial.c[i])) / unseen);
    }
    if (error == 0) continue;
    const Real row_size = row_sizes_.empty() ? 1 : row_sizes_[i];
    const bool vanishes = size <= row_size * vanishing_size && error <= row_size * vanishing_residual;
    const Real ratio = std::abs(error / size);
    result.row_errors[i] = float(ratio);
    any_vanishes |= vanishes;
    result.needs_zeros |= trial.c[i] == E(0) && ratio > 0.1;
    unguarded = std::max(unguarded, ratio);
    guarded = std::max(guarded, vanishes ? error / (size + row_size * y.inf) : ratio);
  }
  if (std::same_as<Real, double> &&
      !std::ranges::all_of(std::array{y.one, c.one, r.one, sizes.one}, is_modest))
    return std::nullopt;
  if (!std::isfinite(y.one + r.one + sizes.one)) return result;

  const Scaling& scaling = system_.scaling;
  // The roundings of a row's terms add up as squares, and no term is much larger than ‖y‖∞.
  // A user who checks x with plain sums sees √n times more, and should not see a large residual either.
  // The cap keeps a condition of 1e12 solvable at any n. A row with no load, such as a sum of reactions,
  // needs no such allowance once its residual is known exactly.
  const Wide rounding =
      std::clamp(std::sqrt(n_) / 6, 0.5, 25.0) * kEpsilon * std::sqrt(Wide(y.inf) * rounded_size);
  const Wide relative = std::max((r.inf + rounding) / c.inf, (r.two() + rounding) / c.two());
  const Wide unmended = unmended_c.inf > 0                ? std::max<Wide>(unmended_r.inf / unmended_c.inf,
                                                            unmended_r.two() / unmended_c.two())
                        : c.inf > 0 && unmended_r.inf > 0 ? kInfinity
                                                          : 0;
  result.errors = {
      .normwise = double(unscaled_r.inf / std::max<Wide>(norm_ * x.inf + b.inf, unscaled_sizes.inf)),
      .unguarded = double(unguarded),
      .guarded = double(guarded),
      .componentwise = double(unguarded <= bound() ? unguarded : guarded),
      .scaled_normwise = double(r.one / (scaling.norm1 * y.one + c.one)),
      .residual = double(r.two()),
      .relative_residual = double(relative),
      .promised_residual = double(std::max(relative, unmended)),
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
