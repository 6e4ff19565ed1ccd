#include "numeric/common_factor.hpp"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace farsolve::numeric {
namespace {

constexpr std::size_t kNeighbours = 8, kTries = 12;
constexpr double kRoundings = 4;     // times the noise of each, as a few multiplications leave
constexpr double kMostUnits = 1e12;  // beyond this, any number is a multiple within that noise

struct Inexact {
  Wide value, error;
};

// Euclid's algorithm, until the remainder is lost in its error. The larger number then sharpens the result.
Inexact common_divisor(Inexact larger, Inexact smaller) {
  Inexact a = larger, b = smaller;
  while (b.value > b.error)
    a = std::exchange(
        b, {std::abs(std::remainder(a.value, b.value)), a.error + std::round(a.value / b.value) * b.error});
  const Wide count = std::max<Wide>(1, std::round(larger.value / a.value));
  return {larger.value / count, larger.error / count};
}

// Their differences are smaller multiples than they are, and so show it sooner.
double factor_of_neighbours(std::span<const double> numbers, double noise) {
  const Wide error = noise * numbers.back();
  std::vector<Wide> multiples{Wide(numbers.back()) - numbers.front(), numbers.back()};
  for (std::size_t k = 1; k < numbers.size(); ++k) multiples.push_back(Wide(numbers[k]) - numbers[k - 1]);
  std::ranges::sort(multiples);
  Inexact factor{0, 0};
  for (const Wide multiple : multiples) factor = common_divisor({multiple, error}, factor);
  const auto is_multiple = [&](Wide x) {
    return std::abs(std::remainder(x, factor.value)) <= kRoundings * noise * x;
  };
  return numbers.back() < kMostUnits * (kEpsilon / noise) * factor.value &&
                 std::ranges::all_of(numbers, is_multiple)
             ? double(factor.value)
             : 0;
}

// As 1/3, 1/4 and 1/5 are. Neighbours then have far more in common than the factor of all.
bool are_simple_fractions(std::span<const double> numbers, double factor) {
  std::size_t simple = 0;
  for (std::size_t k = 1; k < numbers.size(); ++k)
    simple += std::gcd(std::llround(numbers[k] / factor), std::llround(numbers[k - 1] / factor)) > 20;
  return 2 * simple >= numbers.size();
}

bool is_power_of_ten(double factor) { return std::abs(std::remainder(std::log10(factor), 1)) < 1e-12; }

}  // namespace

double common_factor(std::span<const double> magnitudes, double noise) {
  std::vector<double> apart;
  std::ranges::unique_copy(magnitudes, std::back_inserter(apart),
                           [](double a, double b) { return std::abs(b - a) < b / kMostUnits; });
  std::vector<std::span<const double>> stretches;
  for (std::size_t first = 0; first + kNeighbours <= apart.size(); first += kNeighbours / 2)
    stretches.push_back(std::span(apart).subspan(first, kNeighbours));
  // Powers of two are multiples of each other anyway, and so are the roundings that stand for zeros.
  std::erase_if(stretches, [&](std::span<const double> each) {
    return each.back() >= 2 * each.front() || each.front() * kMostUnits < apart.back();
  });
  std::ranges::sort(stretches, {}, [](std::span<const double> each) { return each.back() - each.front(); });
  stretches.resize(std::min(stretches.size(), kTries));
  std::vector<double> found;
  for (const std::span<const double> stretch : stretches) {
    if (const double factor = factor_of_neighbours(stretch, noise);
        std::isnormal(factor) && !are_simple_fractions(stretch, factor))
      found.push_back(factor);
  }
  // They vote, since the few numbers of a stretch that lie under a power of ten may all be even.
  const auto votes = [&](double one) {
    return std::ranges::count_if(found, [&](double other) { return is_power_of_ten(one / other); });
  };
  return found.empty() ? 0 : std::ranges::max(found, {}, votes);
}

}  // namespace farsolve::numeric
