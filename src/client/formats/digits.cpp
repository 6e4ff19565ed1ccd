#include "client/formats/digits.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace farsolve::client {
namespace {

constexpr Index kAllDigits = 16, kLong = 4;
constexpr std::size_t kEnoughLongOnes = 8, kEnoughShortOnes = 64;
// With a fixed number of decimals, which may well be exact, the longest numbers lie within a factor of ten.
constexpr double kWideRange = 100;

// The fewest that give the number back.
Index digits_of(double magnitude) {
  char text[32];
  char* const end = std::to_chars(text, std::end(text), magnitude, std::chars_format::scientific).ptr;
  return std::count_if(text, std::find(text, end, 'e'), [](char c) { return c != '.'; });
}

}  // namespace

void Digits::add(std::span<const double> numbers) {
  for (const double number : numbers) {
    if (most_ >= kAllDigits) return;
    const double magnitude = std::abs(number);
    const Index digits = digits_of(magnitude);
    most_ = std::max(most_, digits);
    if (digits >= kLong && long_ones_.size() < kEnoughLongOnes) long_ones_.insert(magnitude);
    if (digits > 1 && digits < kLong) short_ones_[digits - 2].insert(magnitude);
    all_whole_ &= magnitude == std::floor(magnitude);
    largest_ = std::max(largest_, magnitude);
  }
}

double Digits::rounding() const {
  const double first_too_long = std::pow(10., double(most_));
  const auto look_computed = [](const std::set<double>& ones) {
    return ones.size() >= kEnoughShortOnes && *ones.rbegin() > kWideRange * *ones.begin();
  };
  const bool computed = most_ >= kLong ? long_ones_.size() >= kEnoughLongOnes
                                       : most_ > 1 && look_computed(short_ones_[most_ - 2]);
  const bool exact = !computed || (all_whole_ && largest_ < 10 * first_too_long);
  return exact || most_ >= kAllDigits ? 0 : 5 / first_too_long;
}

}  // namespace farsolve::client
