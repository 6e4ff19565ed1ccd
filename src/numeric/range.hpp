#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <type_traits>

// Arithmetic at the edges of floating point's range.
namespace farsolve::numeric {

inline constexpr double kEpsilon = std::numeric_limits<double>::epsilon();
inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Holds any product of a few doubles and scale factors without overflow or underflow.
using Wide = long double;
static_assert(std::numeric_limits<Wide>::max_exponent >= 16384);

// Whether 2^exponent is a normal double.
constexpr bool is_ordinary(int exponent) { return -1022 <= exponent && exponent <= 1023; }

constexpr double power_of_two(int ordinary_exponent) {
  return std::bit_cast<double>(std::uint64_t(ordinary_exponent + 1023) << 52);
}

inline Wide wide_power_of_two(int exponent) {
  return is_ordinary(exponent) ? power_of_two(exponent) : std::ldexp(Wide(1), exponent);
}

// The bits of |x|. They are ordered like the magnitudes, with NaN above infinity, so a maximum over
// them vectorizes and cannot lose a NaN.
template <class Real>
auto magnitude_bits(Real x) {
  using Bits = std::conditional_t<sizeof(Real) == 4, std::int32_t, std::int64_t>;
  return Bits(std::bit_cast<Bits>(x) & std::numeric_limits<Bits>::max());
}

// The larger of the two, where a NaN `next` counts as infinity.
template <class Real>
Real worst(Real so_far, Real next) {
  if (next <= so_far) return so_far;
  return std::isnan(next) ? Real(kInfinity) : next;
}

}  // namespace farsolve::numeric
