#include "numeric/refinement/noise_lines.hpp"

#include <map>

#include "core/median.hpp"
#include "numeric/refinement/directions.hpp"

namespace farsolve::numeric {
namespace {

// Lines that are this many powers of two under the others may be noise. The tractions of boundary elements
// in SI units come to 46.
constexpr int kNoiseExponent = 51;
constexpr int kFaintestNoise = 63, kGap = 6, kWidestUnit = 20;
constexpr std::size_t kMostUnits = 4;
constexpr Index kFewestAlike = 5;
// Entries from this size on were typed, such as a constraint's 1 beside stiffnesses of 10¹⁶.
constexpr int kTypedExponent = 3;

// Lines whose sizes run into each other.
struct Unit {
  int least, most;
  Index count = 0, sum = 0;

  double mean() const { return double(sum) / double(count); }
};

bool are_few(const std::vector<Index>& lines, Index n) {
  return std::ssize(lines) <= std::clamp<Index>(n / 10, 3, 12);
}

// Given the exponents by which the lines are scaled up. Fewer than `alike` could be of one size by chance.
std::vector<Index> faint_lines(const std::vector<int>& exponents, Index alike) {
  if (std::ranges::max(exponents) - std::ranges::min(exponents) < kNoiseExponent) return {};
  std::map<int, Index> counts;
  for (const int exponent : exponents) ++counts[exponent];
  std::vector<Unit> units;
  for (const auto& [exponent, count] : counts) {
    if (units.empty() || exponent >= units.back().most + kGap) units.push_back({exponent, exponent});
    units.back().most = exponent, units.back().count += count, units.back().sum += count * exponent;
  }
  if (units.size() > kMostUnits) return {};
  std::vector<Index> lines;
  for (const Unit& unit : units) {
    const auto is_its_source = [&](const Unit& other) {
      const double below = unit.mean() - other.mean();
      return other.count > unit.count && other.count >= (units.size() == 2 ? alike : kFewestAlike) &&
             below >= kNoiseExponent && below <= kFaintestNoise;
    };
    // Sizes that are spread at random leave gaps by chance.
    const auto is_spread = [&](const Unit& any) {
      return any.most - any.least > std::min<Index>(kWidestUnit, (&any == &unit ? kGap : 1) + any.count / 2);
    };
    if (std::ranges::any_of(units, is_spread) || std::ranges::none_of(units, is_its_source)) continue;
    for (Index j = 0; j < std::ssize(exponents); ++j) {
      if (exponents[j] >= unit.least && exponents[j] <= unit.most) lines.push_back(j);
    }
  }
  return lines;
}

}  // namespace

template <Entry E>
std::vector<Index> columns_of_noise(const RemoteSystem<E>& system) {
  const Index n = system.n();
  std::vector<int> exponents;
  for (Index j = 0; j < n; ++j) exponents.push_back(system.scaling.weight_exponent(j));
  std::vector<Index> columns = faint_lines(exponents, 2);
  // Without its dominant diagonal, such a column's own row is scaled up, and makes it seem larger.
  const std::vector<int>& rows = system.scaling.row_exponents;
  if (const auto [least, most] = std::ranges::minmax(rows); columns.empty() && most - least <= kWidestUnit) {
    const int usual = int(median(std::vector<double>(rows.begin(), rows.end())));
    for (Index j = 0; j < n; ++j)
      exponents[j] += exponents[j] > kWidestUnit ? std::max(0, rows[j] - usual) : 0;
    columns = faint_lines(exponents, kFewestAlike);
  }
  if (columns.empty()) return {};

  const auto unit = Matrix<E>::zeros(n, 1);
  unit(columns[0], 0) = 1;
  const Matrix<double> scaled = system.multiply(unit, Summation::working).absolute_sum;
  // Scales are mended where an interface's typed entries hide the others.
  const bool was_hidden = !system.scaling.unmended_row_exponents.empty();
  std::vector<double> faint;
  for (Index i = 0; i < n; ++i) {
    const bool is_typed = scaled(i, 0) >= wide_power_of_two(rows[i] - kTypedExponent);
    if (is_typed && !was_hidden) return {};
    if (!is_typed && scaled(i, 0) > 0) faint.push_back(std::ldexp(scaled(i, 0), -rows[i]));
  }
  if (faint.empty()) return {};
  // Many full ones are the tractions of a very small body, whose entries fall off with the distance.
  const bool is_flat = was_hidden && std::ranges::max(faint) < 10 * median(faint);
  const bool is_sparse = (was_hidden ? 16 : 4) * std::ssize(faint) <= n;
  return are_few(columns, n) || is_sparse || is_flat ? columns : std::vector<Index>();
}

FaintRows::FaintRows(const Scaling& scaling) {
  if (!scaling.size_exponents.empty()) return;
  const std::vector<int>& exponents =
      scaling.unmended_row_exponents.empty() ? scaling.row_exponents : scaling.unmended_row_exponents;
  rows_ = faint_lines(exponents, kFewestAlike);
  if (!are_few(rows_, std::ssize(exponents))) rows_.clear();
  std::erase_if(rows_, [&](Index i) { return exponents[i] <= kTypedExponent; });
}

template <Entry E>
std::vector<Index> FaintRows::noise_under(const Trial<E>& load) const {
  if (rows_.empty()) return {};
  Vector<E> others = load.c;
  for (const Index i : rows_) others[i] = 0;
  const double most = norm2<E>(others) * power_of_two(kNoiseExponent / 2);
  double largest = 0;
  for (const Index i : rows_) largest = std::max(largest, modulus(load.c[i]));
  return largest == 0 || largest > most ? rows_ : std::vector<Index>();
}

#define INSTANTIATE(E)                                                  \
  template std::vector<Index> columns_of_noise(const RemoteSystem<E>&); \
  template std::vector<Index> FaintRows::noise_under(const Trial<E>&) const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
