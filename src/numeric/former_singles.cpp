#include "numeric/former_singles.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <set>

#include "numeric/common_factor.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kNear = 1e-10;  // one number in two hundred is, by chance
constexpr std::size_t kEnough = 8;

// The nearest number of 24 bits, whatever its exponent.
std::uint64_t bits_of_single(double magnitude) {
  return (std::bit_cast<std::uint64_t>(magnitude) + (1 << 28)) >> 29 << 29;
}

// It has at most 28 bits, but for noise; or 33, but for a few roundings.
bool is_a_little_longer(double magnitude) {
  const auto misses_by = [&](int bits) {
    return std::abs(std::remainder(magnitude, std::scalbn(1., std::ilogb(magnitude) + 1 - bits))) / magnitude;
  };
  return std::isnormal(magnitude) && (misses_by(28) <= kNear / 10 || misses_by(33) <= 4 * kEpsilon);
}

bool is_near_decimal(double magnitude, int digits, double noise) {
  char text[32];
  double typed = 0;
  std::from_chars(
      text, std::to_chars(text, std::end(text), magnitude, std::chars_format::scientific, digits - 1).ptr,
      typed);
  return std::abs(typed - magnitude) <= noise * magnitude;
}

// But for the noise that a mesh's lengths leave. One number in a hundred is, by chance.
bool is_short_decimal(double magnitude) {
  return is_near_decimal(magnitude, 8, kNear) || is_near_decimal(magnitude, 10, kNear / 100);
}

// Exact decimals and binary fractions may fit a float32 too. But few of them fill it, and others are then a
// little too long. A float32 has one vote, however many numbers crowd around it.
bool were_singles(std::span<const double> magnitudes, double factor) {
  std::size_t near = 0, a_little_longer = 0;
  std::set<std::uint64_t> filling, mantissas;
  for (const double magnitude : magnitudes) {
    const double earlier = magnitude / factor;
    if (!is_near_single(earlier)) {
      a_little_longer += is_a_little_longer(earlier);
      continue;
    }
    ++near;
    if (const std::uint64_t bits = bits_of_single(earlier);
        std::countr_zero(bits) < 32 && !is_short_decimal(magnitude))
      filling.insert(bits), mantissas.insert(bits << 12);
  }
  return mantissas.size() >= kEnough && 3 * filling.size() >= magnitudes.size() &&
         2 * filling.size() >= near && 10 * a_little_longer <= filling.size();
}

// At each exponent, some float32's need their 24th bit and others do not. Of whole multiples of a number,
// that holds mostly at one.
bool have_a_floating_point(std::span<const double> magnitudes, double factor) {
  std::map<std::uint64_t, std::array<std::size_t, 2>> by_exponent_and_last_bit;
  for (const double magnitude : magnitudes) {
    const std::uint64_t bits = bits_of_single(magnitude / factor);
    if (is_near_single(magnitude / factor)) ++by_exponent_and_last_bit[bits >> 52][bits >> 29 & 1];
  }
  std::size_t pairs = 0, most = 0;
  for (const auto& [exponent, counts] : by_exponent_and_last_bit)
    pairs += std::ranges::min(counts), most = std::max(most, std::ranges::min(counts));
  return 4 * most < 3 * pairs;
}

}  // namespace

bool is_near_single(double magnitude) {
  return std::isnormal(magnitude) &&
         std::abs(std::bit_cast<double>(bits_of_single(magnitude)) - magnitude) <= kNear * magnitude;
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
    const double factor = common_factor(magnitudes, noise);
    if (fits(factor) && have_a_floating_point(magnitudes, factor)) return factor;
  }
  return 0;
}

}  // namespace farsolve::numeric
