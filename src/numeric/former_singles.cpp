#include "numeric/former_singles.hpp"

#include <algorithm>
#include <charconv>

#include "numeric/common_factor.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kNear = 1e-10;  // one number in two hundred is, by chance
constexpr std::size_t kEnough = 8;

// The nearest number of 24 bits, whatever its exponent.
std::uint64_t bits_of_single(double magnitude) {
  return (std::bit_cast<std::uint64_t>(magnitude) + (1 << 28)) >> 29 << 29;
}

bool is_near_single(double magnitude) {
  return std::isnormal(magnitude) &&
         std::abs(std::bit_cast<double>(bits_of_single(magnitude)) - magnitude) <= kNear * magnitude;
}

bool is_short_decimal(double magnitude) {
  char text[32];
  double typed = 0;
  std::from_chars(text, std::to_chars(text, std::end(text), magnitude, std::chars_format::scientific, 9).ptr,
                  typed);
  return std::abs(typed - magnitude) <= 4 * kEpsilon * magnitude;
}

// Exact decimals and binary fractions may fit a float32 too. But few of them fill it, and others are then a
// little too long.
bool were_singles(std::span<const double> magnitudes, double factor) {
  std::size_t near = 0, filling = 0, a_little_longer = 0;
  for (const double magnitude : magnitudes) {
    const double earlier = magnitude / factor;
    if (!is_near_single(earlier)) {
      a_little_longer +=
          std::countr_zero(std::bit_cast<std::uint64_t>(without_factor(magnitude, factor))) >= 20;
      continue;
    }
    ++near, filling += std::countr_zero(bits_of_single(earlier)) < 32 && !is_short_decimal(magnitude);
  }
  return filling >= kEnough && 3 * filling >= magnitudes.size() && 2 * filling >= near &&
         10 * a_little_longer <= filling;
}

}  // namespace

double unit_of_former_single(double magnitude) {
  return is_near_single(magnitude) ? std::scalbn(1., std::ilogb(magnitude) - 23) : 0;
}

double factor_of_former_singles(std::span<const double> magnitudes) {
  const auto fits = [&](double factor) {
    const auto is_near = [factor](double magnitude) { return is_near_single(magnitude / factor); };
    return factor > 0 && 3 * std::ranges::count_if(magnitudes, is_near) >= std::ssize(magnitudes) &&
           were_singles(magnitudes, factor);
  };
  if (magnitudes.size() < kEnough) return 0;
  for (const double power : {1., 1e-9, 1e-6, 1e-3, 1e-2, 1e-1, 1e1, 1e2, 1e3, 1e6, 1e9}) {
    if (fits(power)) return power;
  }
  for (const double noise : {kEpsilon, kNoiseOfText}) {
    if (const double factor = common_factor(magnitudes, noise); fits(factor)) return factor;
  }
  return 0;
}

}  // namespace farsolve::numeric
