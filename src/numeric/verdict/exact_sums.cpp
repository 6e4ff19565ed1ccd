#include "numeric/verdict/exact_sums.hpp"

#include <numbers>
#include <set>

#include "numeric/last_digits.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kMostChance = 1e-6;
// Two numbers that cancel are rounded alike.
constexpr double kFewestInALine = 3;

template <Entry E>
int sign_of(E sum, double size) {
  return modulus(sum) <= kArithmetic * size ? 0 : std::real(sum) + std::imag(sum) > 0 ? 1 : -1;
}

bool nearly_all_vanish(const std::vector<int>& signs) {
  const auto [least, most] = std::ranges::minmax(signs);
  return most - least < 2 && 4 * std::ranges::count(signs, 0) >= 3 * std::ssize(signs);
}

// Only lines with one of the longest entries say anything of those, and equal ones say it once. The errors of
// m numbers add up to under half of their last place with a chance of √(6 / πm).
bool are_beyond_chance(const std::vector<int>& signs, std::span<const double> numbers,
                       const LongestEntries& longest, const auto& line_of) {
  if (longest.as_fine_in_a_line < kFewestInALine) return false;
  std::set<Index> lines;
  std::set<double> balanced;
  double others = 0;
  for (const Index place : longest.places) {
    if (!lines.insert(line_of(place)).second) continue;
    signs[line_of(place)] == 0 ? void(balanced.insert(std::abs(numbers[place]))) : void(++others);
  }
  const auto zeros = double(balanced.size());
  double log_chance = zeros / 2 * std::log(6 / (std::numbers::pi * longest.as_fine_in_a_line));
  for (double k = 1; k <= others; ++k) log_chance += std::log((zeros + k) / k);
  return log_chance <= std::log(kMostChance);
}

}  // namespace

template <Entry E>
bool sums_rule_out_a_print(View<const E> columns, const Products<E>& of_rows) {
  std::vector<int> row_signs, column_signs;
  for (Index i = 0; i < columns.rows; ++i)
    row_signs.push_back(sign_of(of_rows.signed_sum(i, 0), of_rows.absolute_sum(i, 0)));
  for (Index k = 0; k < columns.cols; ++k) {
    decltype(widened(E())) sum = 0;
    double size = 0;
    for (Index i = 0; i < columns.rows; ++i) sum += widened(columns(i, k)), size += modulus(columns(i, k));
    column_signs.push_back(sign_of(E(sum), size));
  }
  const bool by_rows = nearly_all_vanish(row_signs), by_columns = nearly_all_vanish(column_signs);
  if (!by_rows && !by_columns) return false;

  const auto numbers = as_reals(std::span(columns.data, columns.rows * columns.cols));
  LongestEntries longest = longest_entries(numbers, columns.cols);
  longest.as_fine_in_a_line /= kRealsIn<E>;
  const auto row_of = [&](Index place) { return place / kRealsIn<E> % columns.rows; };
  const auto column_of = [&](Index place) { return place / kRealsIn<E> / columns.rows; };
  return (by_rows && are_beyond_chance(row_signs, numbers, longest, row_of)) ||
         (by_columns && are_beyond_chance(column_signs, numbers, longest, column_of));
}

#define INSTANTIATE(E) template bool sums_rule_out_a_print(View<const E>, const Products<E>&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
