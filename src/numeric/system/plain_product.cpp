#include "numeric/system/plain_product.hpp"

#include <numeric>

#include "core/error.hpp"

namespace farsolve::numeric {
namespace {

// Of the sum of an entry's terms' moduli: a thousand times what rounding does.
constexpr double kTolerance = 0x1p-40;
// Of each column's largest entry in the check, so that their sum cannot overflow.
constexpr int kMostExponent = 960;
// A check of such terms may overflow.
constexpr double kTooLargeToCheck = 0x1p1020;
constexpr Wide kLeast = std::numeric_limits<double>::denorm_min(), kMost = std::numeric_limits<double>::max();

// Of each column's largest entry.
template <Entry E>
std::vector<std::optional<int>> exponents_of(View<const E> x) {
  std::vector<std::optional<int>> exponents;
  for (Index k = 0; k < x.cols; ++k) {
    const double largest = max_abs(as_reals(x.col_range(k, k + 1)));
    exponents.push_back(largest > 0 ? std::optional(std::ilogb(largest)) : std::nullopt);
  }
  return exponents;
}

// They make every column as large as the largest. None is a power of two: so even a lone column's check has
// other bits.
template <Entry E>
std::vector<Wide> weights_of(View<const E> x) {
  const std::vector<std::optional<int>> exponents = exponents_of(x);
  const int common = std::min(std::ranges::max(exponents).value_or(0), kMostExponent);
  std::vector<Wide> weights;
  for (const std::optional<int> exponent : exponents) {
    weights.push_back((1 + std::fmod(double(weights.size() + 1) * 0.6180339887498949, 1)) *
                      wide_power_of_two(common - exponent.value_or(common)));
  }
  return weights;
}

template <Entry E>
auto weighted_sums(View<const E> x, std::span<const Wide> weights) {
  std::vector<decltype(widened(E()))> sums(x.rows);
  for (Index k = 0; k < std::ssize(weights); ++k) {
    for (Index i = 0; i < x.rows; ++i) sums[i] += widened(x(i, k)) * weights[k];
  }
  return sums;
}

template <Entry E>
bool has_subnormals(View<const E> x) {
  const View<const double> numbers = as_reals(x);
  return std::any_of(numbers.data, numbers.data + numbers.rows,
                     [](double number) { return std::fpclassify(number) == FP_SUBNORMAL; });
}

// Each term may underflow. So may an entry of the check's column, which the largest number may then meet.
template <Entry E>
bool adds_up(const Products<E>& products, std::span<const Wide> weights, View<const E> check) {
  const auto sums = weighted_sums<E>(products.signed_sum, weights);
  const std::vector<Wide> sizes = weighted_sums<double>(products.absolute_sum, weights);
  const bool has_lost_bits = std::ranges::min(weights) < 1 || has_subnormals(check);
  const Wide underflow = 4 * Wide(check.rows) * kLeast *
                         (std::reduce(weights.begin(), weights.end(), Wide(1)) + (has_lost_bits ? kMost : 0));
  for (Index i = 0; i < check.rows; ++i) {
    if (sizes[i] >= kTooLargeToCheck || std::isnan(sizes[i])) continue;
    const Wide apart = modulus(sums[i] - widened(products.signed_sum(i, std::ssize(weights))));
    if (!(apart <= kTolerance * sizes[i] + underflow)) return false;
  }
  return true;
}

}  // namespace

Scaling without_row_scales(const Scaling& scaling) {
  Scaling plain{std::vector<int>(scaling.row_exponents.size()), scaling.col_exponents};
  const int least = std::ranges::min(scaling.row_exponents);
  for (int& exponent : plain.col_exponents) exponent += least;
  return plain;
}

template <Entry E>
Matrix<E> plain_product(const PlainMatrix<E>& m, View<const E> x) {
  Matrix<E> wider, y;
  std::vector<Wide> weights;
  m.compute([&] {
    wider = Matrix<E>(x.rows, x.cols + 1), weights = weights_of(x);
    copy<E>(x, wider.col_range(0, x.cols));
    for (Index i = 0; const auto sum : weighted_sums(x, weights)) wider(i++, x.cols) = E(sum);
  });
  const Products<E> products = m.multiply(wider);
  bool is_sound = false, is_in_range = false;
  m.compute([&] {
    y = Matrix<E>::copy_of(products.signed_sum.col_range(0, x.cols));
    is_in_range = max_abs(as_reals(View<const E>(y))) < kInfinity;
    is_sound = adds_up<E>(products, weights, wider.col_range(x.cols, wider.cols));
  });
  if (!is_sound) throw Failure(error(Code::corrupt, "the columns of a product did not add up"));
  if (!is_in_range) throw Failure({Code::invalid, kProductOverflows});
  return y;
}

template <Entry E>
Products<E> unscaled_products(const RemoteSystem<E>& system, View<const E> x) {
  constexpr int kExponent = 400;  // of each column's largest entry
  const Matrix<E> scaled(x.rows, x.cols);
  std::vector<Wide> units;
  system.compute([&] {
    for (Index k = 0; const std::optional<int> exponent : exponents_of(x)) {
      units.push_back(wide_power_of_two(exponent.value_or(0) - kExponent));
      for (Index i = 0; i < x.rows; ++i) scaled(i, k) = E(widened(x(i, k)) / units[k]);
      ++k;
    }
  });
  const Products<E> products = system.multiply(scaled, Summation::working);
  system.compute([&] {
    for (Index k = 0; k < x.cols; ++k) {
      for (Index i = 0; i < x.rows; ++i) {
        const Wide unit = units[k] * wide_power_of_two(-system.scaling.row_exponents[i]);
        products.signed_sum(i, k) = E(widened(products.signed_sum(i, k)) * unit);
        products.absolute_sum(i, k) = double(products.absolute_sum(i, k) * unit);
      }
    }
  });
  return products;
}

#define INSTANTIATE(E)                                                    \
  template Matrix<E> plain_product(const PlainMatrix<E>&, View<const E>); \
  template Products<E> unscaled_products(const RemoteSystem<E>&, View<const E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
