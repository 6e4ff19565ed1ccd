#include "numeric/system/plain_product.hpp"

#include "core/error.hpp"

namespace farsolve::numeric {
namespace {

// Of each column's largest entry. No sum overflows, and only terms under 10⁻⁴²⁰ of the largest underflow.
constexpr int kExponent = 400;
// Of the sum of an entry's terms' moduli: a thousand times what rounding does.
constexpr double kTolerance = 0x1p-40, kUnderflow = 0x1p-1000;

// In (1, 2), and never a power of two: so even a lone column's check has other bits.
double weight_of(Index column) { return 1 + std::fmod(double(column + 1) * 0.6180339887498949, 1); }

Wide undone(std::span<const int> exponents, Index i) {
  return exponents.empty() ? 1 : wide_power_of_two(-exponents[i]);
}

// Fills `scaled`, whose last column is zeros, and returns each column's unit.
template <Entry E>
std::vector<Wide> scale_and_add_up(View<const E> x, std::span<const int> exponents, View<E> scaled) {
  std::vector<Wide> units;
  for (Index k = 0; k < x.cols; ++k) {
    Wide largest = 0;
    for (Index i = 0; i < x.rows; ++i)
      largest = std::max(largest, modulus(widened(x(i, k))) * undone(exponents, i));
    units.push_back(largest > 0 ? wide_power_of_two(std::ilogb(largest) - kExponent) : 1);
    const double weight = weight_of(k);
    for (Index i = 0; i < x.rows; ++i) {
      scaled(i, k) = E(widened(x(i, k)) * (undone(exponents, i) / units[k]));
      scaled(i, x.cols) += weight * scaled(i, k);
    }
  }
  return units;
}

template <Entry E>
bool adds_up(const Products<E>& products) {
  const Index rows = products.signed_sum.rows, cols = products.signed_sum.cols - 1;
  std::vector<E> sums(rows);
  std::vector<double> sizes(rows);
  for (Index k = 0; k < cols; ++k) {
    const double weight = weight_of(k);
    for (Index i = 0; i < rows; ++i)
      sums[i] += weight * products.signed_sum(i, k), sizes[i] += products.absolute_sum(i, k);
  }
  for (Index i = 0; i < rows; ++i) {
    if (!(modulus(sums[i] - products.signed_sum(i, cols)) <= kTolerance * sizes[i] + kUnderflow))
      return false;
  }
  return true;
}

}  // namespace

template <Entry E>
Matrix<E> plain_product(const ScaledMatrix<E>& m, View<const E> x) {
  Matrix<E> scaled, y;
  std::vector<Wide> units;
  m.compute([&] {
    scaled = Matrix<E>::zeros(x.rows, x.cols + 1);
    units = scale_and_add_up<E>(x, m.before, scaled);
  });
  const Products<E> products = m.multiply(scaled, Summation::working);
  bool is_sound = false, is_in_range = true;
  m.compute([&] {
    y = Matrix<E>(x.rows, x.cols);
    for (Index k = 0; k < y.cols; ++k) {
      for (Index i = 0; i < y.rows; ++i) {
        y(i, k) = E(widened(products.signed_sum(i, k)) * (undone(m.after, i) * units[k]));
        is_in_range &= std::isfinite(std::real(y(i, k))) && std::isfinite(std::imag(y(i, k)));
      }
    }
    is_sound = adds_up(products);
  });
  if (!is_sound) throw Failure(error(Code::corrupt, "the columns of a product did not add up"));
  if (!is_in_range) throw Failure({Code::invalid, kProductOverflows});
  return y;
}

#define INSTANTIATE(E) template Matrix<E> plain_product(const ScaledMatrix<E>&, View<const E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
