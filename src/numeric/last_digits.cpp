#include "numeric/last_digits.hpp"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <limits>

namespace farsolve::numeric {
namespace {

constexpr int kMostDecimals = 15, kMostBits = 48, kBitsOfSingle = 24, kDecimalsOfSingle = 8;
constexpr int kMostZerosOfIntegers = 2;
constexpr std::ptrdiff_t kFewestNumbers = 4;
// Up to one exact number in five is short by chance, and one of a matrix's many thousand parts is enough.
constexpr std::size_t kSampled = 32, kMostNonzero = 4096, kMostSearched = 1 << 20;

// The powers of the base that a number's first and last digit stand for, zeros apart.
struct Places {
  int first, last;

  int length() const { return first - last + 1; }
};

// Of the shortest text that gives it back.
Places decimal_places(double magnitude) {
  char text[32] = {};
  std::to_chars(text, std::end(text), magnitude, std::chars_format::scientific);
  const char* const e = std::ranges::find(text, 'e');
  const int first = std::atoi(e + 1);
  return {first, first - std::max(0, int(e - text) - 2)};
}

Places binary_places(double magnitude) {
  const int first = std::ilogb(magnitude);
  return {first, first - 52 + std::countr_zero(std::uint64_t(std::scalbn(magnitude, 52 - first)))};
}

// The shortest one that holds some numbers.
class Format {
 public:
  Format(int base, const std::vector<double>& magnitudes) : base_(base) {
    for (const double magnitude : magnitudes)
      places_.push_back(base == 10 ? decimal_places(magnitude) : binary_places(magnitude));
    length_ = std::ranges::max(places_, {}, &Places::length).length();
    finest_ = std::ranges::min(places_, {}, &Places::last).last;
    for (const Places& places : places_) {
      if (places.length() == length_) ++(places.last == finest_ ? longest_at_finest_ : longest_elsewhere_);
    }
    // With fixed places too, the largest number may end in a zero, and so be no longer than smaller ones.
    is_fixed_ = longest_elsewhere_ == 0 || !is_filled();
  }

  int length() const { return length_; }
  bool is_fixed() const { return is_fixed_; }
  bool is_of_integers() const {
    return finest_ >= 0 && finest_ <= kMostZerosOfIntegers && longest_at_finest_ > 4 * longest_elsewhere_;
  }
  // Nine in ten numbers that were rounded to it need its last decimal, and nearly as many one of its last
  // three bits.
  bool is_filled() const {
    const auto count = std::ranges::count_if(
        places_, [&](const Places& places) { return places.last < last_of(places) + (base_ == 10 ? 1 : 3); });
    return length_ <= (base_ == 10 ? kMostDecimals : kMostBits) && count >= kFewestNumbers &&
           2 * count >= std::ssize(places_);
  }
  double unit_of(std::size_t number) const { return std::pow(double(base_), last_of(places_[number])); }

 private:
  int last_of(const Places& places) const { return is_fixed() ? finest_ : places.first - length_ + 1; }

  int base_;
  std::vector<Places> places_;
  int length_, finest_;
  bool is_fixed_ = false;
  std::size_t longest_at_finest_ = 0, longest_elsewhere_ = 0;
};

// Text gives a single back from its fewest digits, and so has other numbers.
bool may_stand_for_a_single(double magnitude) {
  if (magnitude > std::numeric_limits<float>::max()) return false;
  const double single = float(magnitude);
  return single != 0 && std::abs(single - magnitude) <= 0.501 * std::pow(10., decimal_places(magnitude).last);
}

}  // namespace

bool looks_rounded(std::span<const double> numbers) {
  std::vector<double> seen;
  std::size_t short_ones = 0, nonzero = 0;
  for (const double number : numbers.first(std::min(numbers.size(), kMostSearched))) {
    if (number == 0) continue;
    if (++nonzero > kMostNonzero || seen.size() == kSampled) break;
    const double magnitude = std::abs(number);
    if (!std::isfinite(magnitude) || std::ranges::count(seen, magnitude) > 0) continue;
    seen.push_back(magnitude);
    const Places places = decimal_places(magnitude);
    const bool is_integer = places.last >= 0 && places.first < 4;
    short_ones += !is_integer &&
                  (places.length() <= kMostDecimals || binary_places(magnitude).length() <= kBitsOfSingle);
  }
  return short_ones > 1 && 4 * short_ones >= 3 * seen.size();
}

LastDigits last_digits_of(std::span<const double> numbers) {
  std::vector<double> magnitudes;
  for (const double number : numbers) {
    if (number != 0 && std::isfinite(number)) magnitudes.push_back(std::abs(number));
  }
  std::ranges::sort(magnitudes);
  magnitudes.erase(std::ranges::unique(magnitudes).begin(), magnitudes.end());
  if (magnitudes.empty()) return {};
  const Format decimal(10, magnitudes);
  std::vector<double> bits = magnitudes;
  if (decimal.length() >= kDecimalsOfSingle && std::ranges::all_of(bits, may_stand_for_a_single)) {
    for (double& magnitude : bits) magnitude = float(magnitude);
  }
  const Format binary(2, bits);
  // Large singles are integers too.
  if (decimal.is_of_integers() && (binary.length() != kBitsOfSingle || binary.is_fixed())) return {};

  const std::size_t middle = magnitudes.size() / 2;
  const bool is_binary =
      binary.is_filled() && (!decimal.is_filled() || binary.unit_of(middle) > decimal.unit_of(middle));
  const Format& format = is_binary ? binary : decimal;
  if (!format.is_filled()) return {};
  LastDigits digits{.is_fixed = format.is_fixed()};
  for (const double number : numbers) {
    const auto found = std::ranges::lower_bound(magnitudes, std::abs(number));
    digits.units.push_back(
        number == 0 || found == magnitudes.end() ? 0 : format.unit_of(found - magnitudes.begin()));
  }
  return digits;
}

}  // namespace farsolve::numeric
