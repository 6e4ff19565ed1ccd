#include "core/digits.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace farsolve {
namespace {

constexpr Index kLong = 4;
constexpr std::size_t kEnoughLongOnes = 8, kEnoughShortOnes = 64;
// With a fixed number of decimals, which may well be exact, the longest numbers lie within a factor of ten.
constexpr double kWideRange = 100;
constexpr Index kMostToldApart = 1024;
constexpr Index kEnoughFullOnes = 1024;  // to stop looking

}  // namespace

void Digits::tell_apart(Index load_cases, Index in_a_row) {
  if (load_cases > 1) load_cases_.assign(std::min(load_cases, kMostToldApart), Digits(*this));
  all_load_cases_ = load_cases, in_a_row_ = in_a_row;
}

void Digits::note_exponents(std::string end) {
  std::erase(end, '\0');  // of UTF-16
  Index most = 0, digits = 0;
  for (const char sign : end) {
    if (std::string_view("eEdD").find(sign) != std::string_view::npos) most = std::max(most, digits);
    digits = sign >= '0' && sign <= '9' ? digits + 1 : (sign == '.' || sign == ',') && digits == 1;
  }
  if (most > 0) before_exponent_ = most;
}

void Digits::add(std::span<const double> numbers) {
  for (const double number : numbers) {
    if (!load_cases_.empty())
      load_cases_[added_ / in_a_row_ % all_load_cases_ % kMostToldApart].add({&number, 1});
    if (++added_; by_length_[kAllDigits].count > kEnoughFullOnes) continue;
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

double Digits::rounding_if(bool (*look_computed)(Index, const Alike&), double share_of_longer) const {
  bool all_whole = true;
  double largest = 0;
  Index shorter = 0, longer = 0;
  for (const Alike& alike : by_length_) longer += alike.count;
  for (Index digits = 1; digits < kAllDigits; ++digits) {
    const Alike& alike = by_length_[digits];
    all_whole &= alike.all_whole, largest = std::max(largest, alike.largest);
    shorter += alike.count, longer -= alike.count;
    if (look_computed(digits + 1, by_length_[digits + 1]) ||
        double(longer) > share_of_longer * double(shorter + longer))
      continue;
    const double first_too_long = std::pow(10., double(digits));
    const bool is_in_full = all_whole && largest < 10 * first_too_long && digits < before_exponent_;
    if (look_computed(digits, alike) && !is_in_full) return 5 / first_too_long;
  }
  return 0;
}

double Digits::rounding() const {
  return rounding_if(
      [](Index digits, const Alike& alike) {
        return digits >= kLong
                   ? alike.first_few.size() >= kEnoughLongOnes
                   : alike.first_few.size() >= kEnoughShortOnes && alike.largest > kWideRange * alike.least;
      },
      0);
}

double Digits::rounding_of_loads() const {
  const auto look_computed = [](Index digits, const Alike& alike) {
    const std::size_t enough = digits > 3 * kLong    ? kEnoughLongOnes
                               : digits > kLong + 1  ? 2
                               : digits > kLong      ? 3
                               : digits == kLong     ? kEnoughLongOnes
                               : digits == kLong - 1 ? 2 * kEnoughLongOnes
                                                     : kEnoughShortOnes;
    const bool are_halved = alike.last_digits == 1 << 5;
    return alike.first_few.size() >= enough && !are_halved && 4 * alike.in_ramps < 3 * alike.count &&
           (digits >= kLong - 1 || alike.largest > kWideRange * alike.least);
  };
  double coarsest = rounding_if(look_computed, 0.1);
  for (const Digits& load_case : load_cases_) coarsest = std::max(coarsest, load_case.rounding_of_loads());
  return coarsest;
}

}  // namespace farsolve
