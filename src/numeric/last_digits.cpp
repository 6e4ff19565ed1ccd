#include "numeric/last_digits.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <limits>
#include <set>
#include <tuple>

#include "numeric/former_singles.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity(), kDecimalsPerBit = 0.30103;
constexpr int kMostDecimals = 15, kBitsOfSingle = 24, kDecimalsOfSingle = 9;
// One number in ten thousand is so short by chance, and one in a million is a stray.
constexpr int kShort = 12, kStray = 10;
constexpr std::size_t kMostFormats = 3;
// Up to one exact number in five is short by chance, and one of a matrix's many thousand parts is enough.
constexpr std::size_t kSampled = 32, kMostNonzero = 1024, kMostSearched = 1 << 18;

// The powers of the base that a number's first and last digit stand for, zeros apart.
struct Places {
  int first = 0, last = 0;

  int length() const { return first - last + 1; }
};

// Of the shortest text that gives it back, unless a precision is given.
Places places_in_text(double magnitude, auto... precision) {
  char text[32] = {};
  std::to_chars(text, std::end(text), magnitude, std::chars_format::scientific, precision...);
  const char* end = std::ranges::find(text, 'e');
  const int first = std::atoi(end + 1);
  while (end[-1] == '0') --end;
  return {first, first - std::max(0, int(end - text) - 2)};
}

Places decimal_places(double magnitude) {
  const Places exact = places_in_text(magnitude);
  if (exact.length() <= kMostDecimals) return exact;
  const Places nearly = places_in_text(magnitude, kMostDecimals - 1);
  return nearly.length() <= kShort ? nearly : exact;
}

Places binary_places(double magnitude) {
  const int first = std::ilogb(magnitude);
  return {first, first - 52 + std::countr_zero(std::uint64_t(std::scalbn(magnitude, 52 - first)))};
}

bool may_stand_for_a_single(double magnitude, const Places& decimal) {
  if (magnitude > std::numeric_limits<float>::max() || decimal.length() < kDecimalsOfSingle - 5) return false;
  const double single = float(magnitude);
  return single != 0 && std::abs(single - magnitude) <= 0.501 * std::pow(10., decimal.last);
}

bool begins_with_short_ones(std::span<const double> numbers, std::size_t fewest) {
  std::vector<double> seen;
  std::size_t short_ones = 0, nonzero = 0;
  for (const double number : numbers.first(std::min(numbers.size(), kMostSearched))) {
    if (number == 0) continue;
    if (++nonzero > kMostNonzero || seen.size() == kSampled || seen.size() - short_ones > kSampled / 4) break;
    const double magnitude = std::abs(number);
    const bool is_small_integer = magnitude < 1e4 && magnitude == std::floor(magnitude);
    if (!std::isfinite(magnitude) || is_small_integer || std::ranges::count(seen, magnitude) > 0) continue;
    seen.push_back(magnitude);
    short_ones += decimal_places(magnitude).length() <= kMostDecimals ||
                  binary_places(magnitude).length() <= kBitsOfSingle;
  }
  return short_ones >= fewest && 4 * short_ones >= 3 * seen.size();
}

constexpr std::array kStarts{0., 0.29, 0.53, 0.83};

bool were_singles(std::span<const double> numbers) {
  std::vector<double> magnitudes;
  for (const double share : kStarts) {
    const auto rest = numbers.subspan(std::size_t(share * double(numbers.size())));
    const std::size_t enough = magnitudes.size() + 2 * kSampled;
    for (std::size_t k = 0; k < std::min(rest.size(), kMostSearched) && magnitudes.size() < enough; ++k) {
      if (std::isnormal(rest[k])) magnitudes.push_back(std::abs(rest[k]));
    }
  }
  std::ranges::sort(magnitudes);
  return factor_of_former_singles({magnitudes.begin(), std::ranges::unique(magnitudes).begin()}) > 0;
}

}  // namespace

bool looks_rounded(std::span<const double> numbers) {
  const auto has_short_ones_from = [&](double share) {
    return begins_with_short_ones(numbers.subspan(std::size_t(share * double(numbers.size()))),
                                  share == 0 ? 1 : kSampled / 2);
  };
  return std::ranges::any_of(kStarts, has_short_ones_from) || were_singles(numbers);
}

struct Formats::Number {
  std::array<Places, kBases> places;
  double decimals = kNever;  // that it takes at least
  double log10 = 0;
};

Formats::Number Formats::analyse(double magnitude, Base first, Base last) {
  Number number;
  const Places decimal = first == kBinary && last == kBinary ? Places() : decimal_places(magnitude);
  for (int base = first; base <= last; ++base) {
    const bool as_single = base == kSingleAsText && may_stand_for_a_single(magnitude, decimal);
    const Places places = number.places[base] =
        base == kDecimal ? decimal : binary_places(as_single ? float(magnitude) : magnitude);
    number.decimals = std::min(number.decimals, places.length() * (base == kDecimal ? 1 : kDecimalsPerBit));
  }
  return number;
}

int Formats::zeros_of(const Number& number, const Format& format) {
  const Places& places = number.places[format.base];
  return format.is_fixed ? places.last - format.digits : format.digits - places.length();
}

// Infinitely many, unless the format is filled. Nine in ten numbers that were rounded to it need its last
// decimal, and nearly as many one of its last three bits. A few short numbers are typed ones.
double Formats::digits_to_write(std::span<const Number> numbers, const Format& format) {
  constexpr double kForAnException = 3;
  double all = 0, in_filling = 0;
  int held = 0, filling = 0;
  for (const Number& number : numbers) {
    const int zeros = zeros_of(number, format);
    const Places& places = number.places[format.base];
    const double per_digit = format.base == kDecimal ? 1 : kDecimalsPerBit,
                 decimals = (places.length() + zeros) * per_digit;
    all += zeros < 0 ? number.decimals + kForAnException : number.log10 - (places.last - zeros) * per_digit;
    held += zeros >= 0;
    if (zeros >= 0 && zeros < (format.base == kDecimal ? 1 : 3)) ++filling, in_filling += decimals;
  }
  const bool are_enough = filling >= 4 || in_filling >= (filling == 1 ? 4 : 8);
  return are_enough && 2 * filling >= held ? all : kNever;
}

// Each format is the one in which the numbers that are left take the fewest digits.
Formats::Formats(std::span<const double> magnitudes) {
  std::vector<Number> numbers;
  for (const double magnitude : magnitudes)
    numbers.emplace_back(analyse(magnitude, kDecimal, kSingleAsText)).log10 = std::log10(magnitude);
  const auto is_over = [](int most) {
    return [most](const Number& number) { return number.decimals > most; };
  };
  if (8 * std::ranges::count_if(numbers, is_over(kMostDecimals)) > std::ssize(numbers)) {
    std::erase_if(numbers, is_over(kShort));
    if (numbers.size() < 4 + magnitudes.size() / 500) std::erase_if(numbers, is_over(kStray));
    if (numbers.size() < 2) return;
  }
  std::erase_if(numbers, is_over(kMostDecimals));

  while (formats_.size() < kMostFormats) {
    std::set<std::tuple<Base, bool, int>> candidates;  // a fixed one comes first, and wins a tie
    for (const Number& number : numbers) {
      for (const Base base : {kDecimal, kBinary}) {
        candidates.insert({base, false, number.places[base].last});
        candidates.insert({base, true, number.places[base].length()});
      }
    }
    candidates.insert({kSingleAsText, true, kBitsOfSingle});
    double fewest = kNever;
    Format best{};
    for (const auto& [base, floats, digits] : candidates) {
      const Format format{base, !floats, digits};
      if (const double needed = digits_to_write(numbers, format); needed < fewest)
        fewest = needed, best = format;
    }
    if (fewest == kNever) return;
    formats_.push_back(best);
    std::erase_if(numbers, [&](const Number& number) {
      return zeros_of(number, best) >= 0 || number.decimals > kShort;
    });
  }
}

LastDigit Formats::last_digit_of(double magnitude) const {
  constexpr int kMostZerosOfIntegers = 2;
  for (int count = 0; const Format& format : formats_) {
    const Number number = analyse(magnitude, format.base, format.base);
    const int zeros = zeros_of(number, format), last = number.places[format.base].last - zeros;
    if (++count; zeros < 0) continue;
    const bool is_decimal = format.base == kDecimal;
    return {.unit = is_decimal ? std::pow(10., last) : std::scalbn(1., last),
            .format = count,
            .zeros = is_decimal ? zeros : int(zeros * kDecimalsPerBit),
            .is_whole = format.is_fixed && last >= 0 && last <= kMostZerosOfIntegers};
  }
  return {.is_stray = !empty() && decimal_places(magnitude).length() <= kStray};
}

}  // namespace farsolve::numeric
