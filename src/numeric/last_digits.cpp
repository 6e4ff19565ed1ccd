#include "numeric/last_digits.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <map>
#include <vector>

#include "numeric/common_factor.hpp"
#include "numeric/former_singles.hpp"

namespace farsolve::numeric {
namespace {

constexpr int kFewestDigits = 4, kMostDigits = 15;
constexpr int kBitsOfSingle = 24, kBitsThatFillASingle = 20;
constexpr std::size_t kManyNumbers = 16, kEnoughForAFactor = 4096;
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
double without_noise(double number) {
  char text[32];
  double decimal = number;
  std::from_chars(text, std::to_chars(text, std::end(text), number, std::chars_format::scientific, 11).ptr,
                  decimal);
  return std::abs(decimal - number) <= 8 * kEpsilon * number ? decimal : number;
}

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
  const auto is_padded = [&](const Number& one) {
    return one.digits >= digits - 1 && one.digits <= digits && one.digits + one.last_place >= digits + zeros;
  };
  return digits <= kMostDigits && (std::ranges::any_of(numbers, is_fraction) || has_two(numbers, is_padded));
}

// A few short whole numbers often end in one zero.
double error_as_print(const Numbers& numbers, int digits) {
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
};

// That three in four come from. Nine in ten numbers of a print need its last digit, so its format is the
// commonest length or last place.
Print print_of_most(const Numbers& numbers) {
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
  // Such are what exact arithmetic makes of typed numbers.
  const auto is_nearly_short = [](const Number& one) {
    return without_noise(one.magnitude) != one.magnitude;
  };
  if (2 * std::ranges::count_if(others, is_nearly_short) > std::ssize(others)) return {};
  const int digits = std::ranges::max(fitting, {}, &Number::digits).digits;
  const auto fills_it = [&](const Number& one) { return zeros_of(one) == 0; };
  if (digits < kFewestDigits || error_as_print(fitting, digits) == 0 ||
      magnitudes_of(fitting, kEnoughForAFactor, fills_it).size() < kManyNumbers)
    return {};
  double sum = 0;
  for (const Number& number : fitting) sum += number.magnitude;
  return {is_fixed ? std::pow(10., by_place.first) * double(fitting.size()) / sum : error_of(digits),
          is_fixed};
}

// That of a print before a change of units. Fixed decimals do not count: exact values on a grid are multiples
// of one number too.
double error_behind_a_factor(const Numbers& numbers) {
  std::vector<double> earlier = some_magnitudes(numbers);
  const double factor = 1e12 * common_factor(earlier);  // the power keeps them from being whole
  if (!std::isnormal(factor)) return 0;
  for (double& number : earlier) number = without_noise(number / factor);
  const Numbers restored = numbers_in(earlier);
  const Print print = restored.empty() ? Print() : print_of_most(restored);
  return print.has_fixed_decimals ? 0 : print.error;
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
  return magnitudes_of(numbers, numbers.size(), counts).size() >
             magnitudes_of(numbers, numbers.size(), is_long).size() ||
         share_of_singles(numbers) > 0 || error_behind_a_factor(numbers) > 0;
}

MatrixRounding rounding_of_entries(std::span<const double> entries) {
  const Numbers numbers = numbers_in(entries);
  if (numbers.empty()) return {};
  const int digits = std::ranges::max(numbers, {}, &Number::digits).digits;
  const auto has_two_of = [&](int least) {
    return has_two(numbers, [least](const Number& one) { return one.digits >= least; });
  };
  const int possible = has_two_of(kFewestDigits - 1) && may_be_a_print(numbers, digits, 1) ? digits : 0;
  if (!has_two_of(kFewestDigits)) return {.possible_digits = possible};
  const double singles = share_of_singles(numbers);
  return {std::max(error_as_print(numbers, digits), singles == 1 ? kSingleError : 0),
          std::max({print_of_most(numbers).error, error_behind_a_factor(numbers),
                    singles >= 0.75 ? kSingleError : 0}),
          possible};
}

double rounding_of_loads(std::span<const double> values) {
  constexpr std::size_t kLength = 128;
  const Numbers loads = numbers_in(stretches_of(values, kLength));
  if (loads.empty() || form_a_ramp(loads)) return 0;
  const double as_singles = share_of_singles(loads) > 0 ? kSingleError : 0;
  for (int digits = kFewestDigits - 1; digits <= kMostDigits; ++digits) {
    const auto is_longer = [&](const Number& one) { return one.digits > digits; };
    if (10 * std::ranges::count_if(loads, is_longer) <= std::ssize(loads) && look_computed(loads, digits) &&
        !look_computed(loads, digits + 1))
      return std::max(as_singles, std::min(error_as_print(loads, digits), error_of(kFewestDigits)));
  }
  return std::max(as_singles, error_behind_a_factor(loads));
}

}  // namespace farsolve::numeric
