#include "client/formats/digits.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace farsolve::client {
namespace {

constexpr Index kLong = 4;
constexpr std::size_t kEnoughLongOnes = 8, kEnoughShortOnes = 64;
// With a fixed number of decimals, which may well be exact, the longest numbers lie within a factor of ten.
constexpr double kWideRange = 100;
// Once so many have had all their digits, looking at more costs more time than it is worth.
constexpr Index kEnoughFullOnes = 1 << 22;

}  // namespace

void Digits::add(std::span<const double> numbers) {
  for (const double number : numbers) {
    if (by_length_[kAllDigits].count >= kEnoughFullOnes) return;
    if (number == 0 || !std::isfinite(number)) continue;
    const double magnitude = std::abs(number);
    char text[32];  // the fewest digits that give it back
    char* const end = std::find(
        text, std::to_chars(text, std::end(text), magnitude, std::chars_format::scientific).ptr, 'e');
    Alike& alike = by_length_[std::clamp<Index>(end - text - 1, 1, kAllDigits)];
    alike.least = alike.count++ == 0 ? magnitude : std::min(alike.least, magnitude);
    alike.largest = std::max(alike.largest, magnitude);
    alike.in_ramps +=
        std::abs(number - 2 * latest_[1] + latest_[0]) < 1e-14 * magnitude && number != latest_[1];
    if (alike.first_few.size() < kEnoughShortOnes) alike.first_few.insert(magnitude);
    alike.last_digits.set(end[-1] - '0');
    alike.all_whole &= magnitude == std::floor(magnitude);
    latest_ = {latest_[1], number};
  }
}

// Rounded numbers are of all lengths up to their format's, and far fewer of each shorter one.
double Digits::rounding_if(bool (*look_computed)(Index, const Alike&)) const {
  bool all_whole = true;
  double largest = 0;
  for (Index digits = 1; digits < kAllDigits; ++digits) {
    const Alike& alike = by_length_[digits];
    all_whole &= alike.all_whole, largest = std::max(largest, alike.largest);
    if (alike.count == 0 || by_length_[digits + 1].count > 0) continue;
    // Among longer ones, a few are this short by chance.
    Index longer = 0;
    for (const Alike& each : std::span(by_length_).subspan(digits + 1)) longer += each.count;
    if (longer > alike.count && alike.first_few.size() < kEnoughLongOnes) continue;
    const double first_too_long = std::pow(10., double(digits));
    if (look_computed(digits, alike) && !(all_whole && largest < 10 * first_too_long))
      return 5 / first_too_long;
  }
  return 0;
}

double Digits::rounding() const {
  return rounding_if([](Index digits, const Alike& alike) {
    return digits >= kLong
               ? alike.first_few.size() >= kEnoughLongOnes
               : alike.first_few.size() >= kEnoughShortOnes && alike.largest > kWideRange * alike.least;
  });
}

double Digits::rounding_of_loads() const {
  return rounding_if([](Index digits, const Alike& alike) {
    const std::size_t enough = digits > kLong + 1    ? 2
                               : digits > kLong      ? 3
                               : digits == kLong     ? kEnoughLongOnes
                               : digits == kLong - 1 ? 2 * kEnoughLongOnes
                                                     : kEnoughShortOnes;
    const bool are_halved = alike.last_digits == 1 << 5;
    return alike.first_few.size() >= enough && !are_halved && 4 * alike.in_ramps < 3 * alike.count &&
           (digits >= kLong - 1 || alike.largest > kWideRange * alike.least);
  });
}

}  // namespace farsolve::client
