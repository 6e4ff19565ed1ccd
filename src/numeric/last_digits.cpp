#include "numeric/last_digits.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "core/median.hpp"
#include "numeric/common_factor.hpp"
#include "numeric/entry.hpp"
#include "numeric/former_singles.hpp"

namespace farsolve::numeric {
namespace {

constexpr int kFewestDigits = 4, kMostDigits = 15;
constexpr int kSurelyShort = 12;  // one number in a thousand is, by chance
constexpr int kBitsOfSingle = 24, kBitsThatFillASingle = 20;
constexpr std::size_t kManyNumbers = 16, kTooManyToType = 64, kLongLine = 8, kEnoughForAFactor = 4096;
constexpr std::array kStarts{0., 0.29, 0.53, 0.83};

// A number, as the shortest text that gives it back.
struct Number {
  explicit Number(double value) : magnitude(std::abs(value)) {
    char text[32] = {};
    std::to_chars(text, std::end(text), magnitude, std::chars_format::scientific);
    const char* const end = std::ranges::find(text, 'e');
    digits = std::max(1, int(end - text) - 1), last_digit = end[-1] - '0';
    last_place = std::atoi(end + 1) - digits + 1;
  }
  int bits() const { return 53 - std::countr_zero(std::bit_cast<std::uint64_t>(magnitude) | 1ull << 52); }
  // A whole number, or one that was halved a few times.
  bool is_dyadic() const { return last_place >= 0 || std::fmod(std::scalbn(magnitude, -last_place), 1) == 0; }

  double magnitude;
  int digits, last_digit;
  int last_place;  // the power of ten that its last digit stands for
};
using Numbers = std::vector<Number>;

Numbers numbers_in(std::span<const double> values) {
  Numbers numbers;
  for (const double value : values) {
    if (std::isnormal(value)) numbers.emplace_back(value);
  }
  return numbers;
}

// Each once, ascending, of the first `most` that count.
std::vector<double> magnitudes_of(const Numbers& numbers, std::size_t most, const auto& counts) {
  std::vector<double> magnitudes;
  for (const Number& number : numbers) {
    if (counts(number) && magnitudes.size() < most) magnitudes.push_back(number.magnitude);
  }
  std::ranges::sort(magnitudes);
  return {magnitudes.begin(), std::ranges::unique(magnitudes).begin()};
}

// Of a few thousand, evenly spread.
std::vector<double> some_magnitudes(const Numbers& numbers) {
  const std::size_t step = numbers.size() / kEnoughForAFactor + 1;
  return magnitudes_of(numbers, numbers.size(),
                       [&](const Number& one) { return (&one - numbers.data()) % step == 0; });
}

// The short decimal that it is but for a few roundings of float64, or else itself.
double without_noise(double number, double noise = 2 * kEpsilon) {
  char text[32];
  double decimal = number;
  std::from_chars(text, std::to_chars(text, std::end(text), number, std::chars_format::scientific, 11).ptr,
                  decimal);
  return std::abs(decimal - number) <= 4 * noise * number ? decimal : number;
}

// Such are what exact arithmetic makes of typed numbers.
bool is_nearly_short(const Number& one) { return without_noise(one.magnitude) != one.magnitude; }

// So many that are not zero, from each of four places. Or all, if they are no more.
std::vector<double> stretches_of(std::span<const double> values, std::size_t length) {
  constexpr std::size_t kMostSearched = 1 << 18;
  std::vector<double> sample;
  std::size_t k = 0;
  for (const double share : kStarts) {
    k = std::max(k, std::size_t(share * double(values.size())));
    const std::size_t end = std::min(values.size(), k + kMostSearched), enough = sample.size() + length;
    for (; k < end && sample.size() < enough; ++k) {
      if (std::isnormal(values[k])) sample.push_back(values[k]);
    }
  }
  return sample;
}

double error_of(int digits) { return 5 * std::pow(10., -digits); }

bool has_two(const Numbers& numbers, const auto& counts) {
  const auto first = std::ranges::find_if(numbers, counts);
  return std::any_of(first, numbers.end(),
                     [&](const Number& one) { return counts(one) && one.magnitude != first->magnitude; });
}

// Whole numbers look like no print, unless two have so many zeros in place of further digits.
bool may_be_a_print(const Numbers& numbers, int digits, int zeros) {
  const auto is_fraction = [&](const Number& one) { return one.digits <= digits && one.last_place < 0; };
  // With a fixed last place, a shorter one may have been rounded too.
  const int finest = numbers.empty() ? 0 : std::ranges::min(numbers, {}, &Number::last_place).last_place;
  const auto is_padded = [&](const Number& one) {
    const bool has_zeros =
        one.digits + one.last_place >= digits + zeros || (one.last_place == finest && finest >= zeros);
    return one.digits >= digits - 1 && one.digits <= digits && has_zeros;
  };
  return digits <= kMostDigits && (std::ranges::any_of(numbers, is_fraction) || has_two(numbers, is_padded));
}

// A few short whole numbers often end in one zero. Halves and quarters count as whole.
double error_as_print(Numbers numbers, int digits) {
  std::erase_if(numbers, [](const Number& one) { return one.last_place < 0 && one.is_dyadic(); });
  return may_be_a_print(numbers, digits, digits < 6 ? 2 : 1) ? error_of(digits) : 0;
}

// The share of them that went through float32, even before a change of units or a print.
double share_of_singles(const Numbers& numbers) {
  const auto is_single = [](const Number& one) { return one.bits() <= kBitsOfSingle; };
  const auto fills_one = [](const Number& one) {
    return one.bits() >= kBitsThatFillASingle && one.digits >= kFewestDigits &&
           (one.last_place < 0 || one.magnitude > 0x1p24);
  };
  if (std::ranges::all_of(numbers, is_single)) return std::ranges::any_of(numbers, fills_one);
  const double factor = factor_of_former_singles(some_magnitudes(numbers));
  const auto was_single = [&](const Number& one) { return is_near_single(one.magnitude / factor); };
  return factor > 0 ? double(std::ranges::count_if(numbers, was_single)) / double(numbers.size()) : 0;
}

// The commonest value of a field, and how many have it.
std::pair<int, std::size_t> commonest(const Numbers& numbers, int Number::*field) {
  std::map<int, std::size_t> counts;
  for (const Number& number : numbers) counts[number.*field] += number.digits <= kMostDigits;
  return *std::ranges::max_element(counts, {}, [](const auto& each) { return each.second; });
}

struct Print {
  double error = 0;
  bool has_fixed_decimals = false;

  double error_if_floating() const { return has_fixed_decimals ? 0 : error; }
};

// That three in four come from. Nine in ten numbers of a print need its last digit, so its format is the
// commonest length or last place. One that counts as exact has three digits, or ends in zeros.
Print print_of_most(const Numbers& numbers, bool counts_as_exact = false) {
  if (numbers.empty()) return {};
  const auto by_digits = commonest(numbers, &Number::digits),
             by_place = commonest(numbers, &Number::last_place);
  const bool is_fixed = by_place.second >= by_digits.second;
  const auto zeros_of = [&](const Number& one) {
    return one.digits > kMostDigits ? -1
           : is_fixed               ? one.last_place - by_place.first
                                    : by_digits.first - one.digits;
  };
  Numbers fitting, others;
  std::ranges::partition_copy(numbers, std::back_inserter(fitting), std::back_inserter(others),
                              [&](const Number& one) { return zeros_of(one) >= 0; });
  if (fitting.size() < 3 * others.size()) return {};
  if (2 * std::ranges::count_if(others, is_nearly_short) > std::ssize(others)) return {};
  const int digits = std::ranges::max(fitting, {}, &Number::digits).digits;
  const auto fills_it = [&](const Number& one) { return zeros_of(one) == 0; };
  const bool is_print = counts_as_exact ? digits >= kFewestDigits - 1 && (!is_fixed || by_place.first > 0)
                                        : digits >= kFewestDigits && error_as_print(fitting, digits) > 0;
  const std::size_t different = magnitudes_of(fitting, kEnoughForAFactor, fills_it).size();
  if (!is_print || different < (counts_as_exact ? kTooManyToType : kManyNumbers)) return {};
  double sum = 0;
  for (const Number& number : fitting) sum += number.magnitude;
  return {is_fixed ? std::pow(10., by_place.first) * double(fitting.size()) / sum : error_of(digits),
          is_fixed};
}

// By which they may have been multiplied since a print, or zero. The power keeps them from being whole.
double factor_since_a_print(std::span<const double> magnitudes, double noise = kEpsilon) {
  const double factor = 1e12 * common_factor(magnitudes, noise);
  return std::isnormal(factor) ? factor : 0;
}

// Before a change of units. With fixed decimals, it may be none: exact values on a grid are multiples of one
// number too.
Print print_behind_a_factor(const Numbers& numbers, double noise = kEpsilon) {
  std::vector<double> earlier = some_magnitudes(numbers);
  const double factor = factor_since_a_print(earlier, noise);
  if (factor == 0) return {};
  for (double& number : earlier) number = without_noise(number / factor, std::max(noise, 2 * kEpsilon));
  return print_of_most(numbers_in(earlier));
}

bool is_surely_short(const Number& one) { return one.digits <= kSurelyShort || one.bits() <= kBitsOfSingle; }

// An entry's unit is the larger of those that fixed and floating decimals would give it, or a float32's.
SumRounding rounding_of_sum(Numbers line) {
  const std::size_t all = line.size();
  std::erase_if(line, std::not_fn(is_surely_short));
  if (!has_two(line, is_surely_short) || 3 * line.size() < all) return {};
  const auto is_decimal = [](const Number& one) { return one.digits <= kSurelyShort; };
  const bool are_decimals = 10 * std::ranges::count_if(line, is_decimal) >= 9 * std::ssize(line);
  // A few of the long ones are that short by chance.
  const std::size_t strays = std::min(all - line.size(), line.size() / 8);
  std::ranges::sort(line, std::greater(), &Number::digits);
  const int digits = line[strays].digits;
  std::ranges::sort(line, {}, &Number::last_place);
  const int place = line.size() < kLongLine ? std::min(0, line[strays].last_place) : line[strays].last_place;
  SumRounding sum{
      .may_be_typed =
          place <= 0 && !has_two(line, [](const Number& one) { return one.digits >= kFewestDigits; }),
      .is_whole = are_decimals && std::ranges::all_of(line, &Number::is_dyadic)};
  if (sum.is_whole && place <= 0 && digits <= kFewestDigits) return {};
  for (const Number& one : line) {
    const int own = place < 0 && one.digits + 1 >= digits ? one.last_place + one.digits - digits : place;
    const double unit = are_decimals ? std::pow(10., std::max(place, own)) : kSingleError * one.magnitude;
    sum.most += unit, sum.typical = modulus(sum.typical, unit / std::sqrt(12.));
  }
  return sum;
}

// Of a line that has been multiplied by the factor since.
SumRounding rounding_of_sum(std::span<const double> line, double factor) {
  std::vector<double> earlier;
  for (const double entry : line) {
    if (std::isnormal(entry)) earlier.push_back(without_noise(std::abs(entry) / factor));
  }
  SumRounding sum = rounding_of_sum(numbers_in(earlier));
  sum.most *= factor, sum.typical *= factor;
  return sum;
}

// The fraction 2⁻ᵏ of which three in four are multiples, or zero. Half of such multiples are odd.
double unit_of_fixed_point(const Numbers& numbers) {
  std::map<int, std::size_t> counts;
  for (const Number& one : numbers) ++counts[std::ilogb(one.magnitude) + 1 - one.bits()];
  const auto usual = std::ranges::max_element(counts, {}, [](const auto& each) { return each.second; });
  std::size_t finer = 0;
  for (auto place = counts.begin(); place != usual; ++place) finer += place->second;
  return usual->first < 0 && 4 * finer <= numbers.size() ? std::scalbn(1., usual->first) : 0;
}

// Most are as far from the one before, as that is from the one before. Their signs may alternate, as in the
// last load of LAPACK's condition estimator.
bool form_a_ramp(const Numbers& loads) {
  std::size_t even = 0;
  for (std::size_t k = 2; k < loads.size(); ++k) {
    const double before = loads[k - 1].magnitude, own = loads[k].magnitude;
    even += own != before && std::abs(own - 2 * before + loads[k - 2].magnitude) < 1e-14 * own;
  }
  return 4 * even >= 3 * (std::max<std::size_t>(loads.size(), 3) - 2);
}

// On an even grid, its fifth differences vanish.
bool follow_a_polynomial(std::span<const double> loads) {
  constexpr std::array kWeights{1., -5., 10., -10., 5., -1.};
  std::size_t all = 0, vanishing = 0;
  for (; loads.size() >= kWeights.size(); loads = loads.subspan(1), ++all) {
    double sum = 0, terms = 0;
    for (std::size_t k = 0; k < kWeights.size(); ++k)
      sum += kWeights[k] * loads[k], terms += std::abs(kWeights[k] * loads[k]);
    vanishing += std::abs(sum) <= 1e-14 * terms;
  }
  return 3 * vanishing > all;
}

// Of loads that changed units since, and may then have been printed in full.
double error_behind_a_factor(const Numbers& loads, std::span<const double> sample) {
  for (const double noise : {kEpsilon, kNoiseOfText}) {
    const Print print = print_behind_a_factor(loads, noise);
    // Typed numbers have a common factor too, as have whole ones and those on a grid.
    if (print.has_fixed_decimals &&
        (print.error > error_of(kFewestDigits) || std::ranges::all_of(loads, &Number::is_dyadic) ||
         follow_a_polynomial(sample)))
      break;
    if (print.error > 0) return print.error;
  }
  return 0;
}

// The longer they are, the fewer it takes. But the last digits of float64 are zeros by chance.
bool look_computed(const Numbers& loads, int digits) {
  const auto is_so_long = [&](const Number& one) { return one.digits == digits; };
  const auto is_not_halved = [&](const Number& one) { return is_so_long(one) && one.last_digit != 5; };
  const std::size_t enough = digits < 4 ? kManyNumbers : digits == 4 || digits > 12 ? 8 : digits == 5 ? 3 : 2;
  return std::ranges::any_of(loads, is_not_halved) &&
         magnitudes_of(loads, loads.size(), is_so_long).size() >= enough;
}

}  // namespace

// Up to one exact number in five is short by chance, and one of a matrix's many thousand parts is enough.
bool looks_rounded(std::span<const double> values) {
  constexpr std::size_t kLength = 64;
  const Numbers numbers = numbers_in(stretches_of(values, kLength));
  const auto is_short = [](const Number& one) {
    return one.digits <= kMostDigits || one.bits() <= kBitsOfSingle;
  };
  const auto is_long = [&](const Number& one) { return !is_short(one); };
  const auto counts = [&](const Number& one) {
    return is_short(one) && (one.last_place < 0 || one.magnitude >= 1e4);
  };
  const auto counts_surely = [&](const Number& one) { return counts(one) && is_surely_short(one); };
  const auto different = [&](const auto& which) {
    return magnitudes_of(numbers, numbers.size(), which).size();
  };
  return different(counts) > different(is_long) ||
         different(counts_surely) >= std::max(kManyNumbers, different(is_long) / 3) ||
         share_of_singles(numbers) > 0 ||
         (different(is_long) > 0 && print_behind_a_factor(numbers).error > 0);
}

MatrixRounding rounding_of_entries(std::span<const double> entries) {
  const Numbers numbers = numbers_in(entries);
  if (numbers.empty()) return {};
  const int digits = std::ranges::max(numbers, {}, &Number::digits).digits;
  const auto has_two_of = [&](int least) {
    return has_two(numbers, [least](const Number& one) { return one.digits >= least; });
  };
  const int possible = has_two_of(kFewestDigits - 1) && may_be_a_print(numbers, digits, 1) ? digits : 0;
  MatrixRounding rounding{.possible_digits = possible, .has_short_ones = looks_rounded(entries)};
  if (digits <= kSurelyShort) rounding.of_exact_print = print_of_most(numbers, true).error;
  if (!has_two_of(kFewestDigits)) return rounding;
  const double singles = share_of_singles(numbers);
  rounding.of_all = std::max(error_as_print(numbers, digits), singles == 1 ? kSingleError : 0);
  const auto is_coarse = [](const Number& one) { return one.bits() < kBitsThatFillASingle; };
  rounding.may_be_fixed_point =
      singles == 1 && 2 * std::ranges::count_if(numbers, is_coarse) > std::ssize(numbers);
  rounding.of_most =
      std::max({print_of_most(numbers).error, print_behind_a_factor(numbers).error_if_floating(),
                singles > 0.6 ? kSingleError : 0});
  return rounding;
}

std::vector<SumRounding> rounding_of_sums(std::span<const double> entries, std::int64_t lines) {
  const Numbers all = numbers_in(stretches_of(entries, kEnoughForAFactor));
  const bool are_short = 2 * std::ranges::count_if(all, is_surely_short) > std::ssize(all);
  const double found = are_short ? 0 : factor_since_a_print(some_magnitudes(all));
  const double fixed_point = are_short ? unit_of_fixed_point(all) : 0;
  std::vector<SumRounding> sums;
  for (const std::size_t length = entries.size() / lines; !entries.empty();
       entries = entries.subspan(length)) {
    SumRounding& sum = sums.emplace_back(rounding_of_sum(entries.first(length), found > 0 ? found : 1));
    if (fixed_point == 0 || sum.most == 0) continue;
    const SumRounding as_whole = rounding_of_sum(entries.first(length), fixed_point);
    if (as_whole.most > sum.most) sum = as_whole, sum.is_fixed_point = true;
  }
  return sums;
}

LongestEntries longest_entries(std::span<const double> entries, std::int64_t lines) {
  const std::size_t length = entries.size() / lines;
  const Numbers all = numbers_in(entries);
  if (all.empty()) return {};
  const Number longest = std::ranges::max(all, {}, &Number::digits);
  LongestEntries found;
  std::vector<double> counts(lines);
  auto number = all.begin();
  for (std::size_t k = 0; k < entries.size(); ++k) {
    if (!std::isnormal(entries[k])) continue;
    const bool is_as_fine = number->last_place <= longest.last_place;
    if (number->digits + is_as_fine >= longest.digits) found.places.push_back(std::int64_t(k));
    counts[k / length] += is_as_fine, ++number;
  }
  found.as_fine_in_a_line = median(std::move(counts));
  return found;
}

double rounding_between(double one, double other) {
  if (!std::isnormal(one) || !std::isnormal(other)) return 0;
  const auto [shorter, longer] = std::ranges::minmax({Number(one), Number(other)}, {}, &Number::digits);
  const double apart = std::abs(one - other);
  const bool is_print = shorter.digits < longer.digits && shorter.digits <= kSurelyShort - 2 &&
                        apart < std::pow(10., shorter.last_place);
  return is_print && apart > 1e-12 * longer.magnitude ? error_of(std::max(shorter.digits, kFewestDigits)) : 0;
}

double rounding_of_loads(std::span<const double> values) {
  constexpr std::size_t kLength = 128;
  const std::vector<double> sample = stretches_of(values, kLength);
  const Numbers loads = numbers_in(sample);
  if (loads.empty() || form_a_ramp(loads)) return 0;
  double error = share_of_singles(loads) > 0 ? kSingleError : 0;
  for (int digits = kFewestDigits - 1; digits <= kMostDigits; ++digits) {
    const auto is_longer = [&](const Number& one) { return one.digits > digits; };
    if (10 * std::ranges::count_if(loads, is_longer) > std::ssize(loads) || !look_computed(loads, digits) ||
        look_computed(loads, digits + 1))
      continue;
    error = std::max(error, std::min(error_as_print(loads, digits), error_of(kFewestDigits)));
    if (digits <= kSurelyShort) return std::max(error, print_behind_a_factor(loads).error_if_floating());
    break;
  }
  Numbers shorter, longer;
  for (const Number& one : loads) (one.digits > kSurelyShort ? longer : shorter).push_back(one);
  if (shorter.size() >= longer.size() &&
      2 * std::ranges::count_if(longer, is_nearly_short) < std::ssize(longer) && !follow_a_polynomial(sample))
    error = std::max(error, print_of_most(shorter).error);
  return std::max(error, error_behind_a_factor(loads, sample));
}

std::vector<double> last_places_of_typed_loads(std::span<const double> values) {
  constexpr std::size_t kFewestDifferent = 6;
  const std::vector<double> sample = stretches_of(values, kTooManyToType);
  const Numbers loads = numbers_in(sample);
  if (loads.size() < kManyNumbers || form_a_ramp(loads)) return {};
  const int digits = std::ranges::max(loads, {}, &Number::digits).digits;
  if (digits >= kFewestDigits || some_magnitudes(loads).size() < kFewestDifferent) return {};
  const double finest = std::pow(10., std::ranges::min(loads, {}, &Number::last_place).last_place);
  std::vector<double> places;
  for (const double value : values) {
    // A power of ten counts with the numbers under it.
    const double floating = std::pow(10., std::ceil(std::log10(std::abs(value))) - digits);
    places.push_back(value == 0 ? 0 : std::max(finest, floating));
  }
  return places;
}

}  // namespace farsolve::numeric
