#include "numeric/verdict/line_sums.hpp"

#include <map>
#include <optional>

#include "numeric/common_factor.hpp"

namespace farsolve::numeric {
namespace {

constexpr std::size_t kNumbersPerLine = 128;  // from which formats are found
constexpr double kDeviations = 5;
constexpr double kDeviationsOfMean = 7;  // the lines of a symmetric matrix share their errors
// Order proves the numbers exact if shortening would bring it about with less than this chance. The scatter
// is judged more warily, since neighbouring lines of a smooth model have similar errors.
constexpr double kSeldom = 0.05, kHardly = 1e-3, kHardlyForScatter = 1e-4;
// Of the sum of a line's magnitudes.
constexpr double kArithmetic = 1e-14, kMostNoise = 3e-4;
// Without their factor, all numbers are whole. Only up to this may they have been so before it.
constexpr double kLargestCount = 5e3, kLongCount = 1e5;

struct Line {
  Wide sum = 0, moduli = 0, squares = 0, cubes = 0;
  int format = 0;  // of most of its numbers, or zero if it cannot have been shortened
  bool is_whole = false;
  Index nonzero = 0, short_ones = 0, unround = 0;
  Wide least_unit = kInfinity;
  // Of the sum of its errors: the mean, and how far from that it can be.
  std::array<Wide, kShortenings.size()> means{};
  Wide worst = 0, variance = 0;
  Wide own_variance = 0;  // without the numbers that may be exact, or have the same error in other lines
  Wide shared = 0;        // the most by which a diagonal that all lines have may be off
  Wide faded = 0;         // the most that a far field may have lost, whose entries are about one unit or less
  bool counts = false;    // it was drawn, and differs from the earlier ones in more than its order

  Wide mean(Shortening shortening) const { return means[int(shortening)]; }
  Wide leeway(Shortening shortening) const {
    return (shortening == Shortening::to_nearest ? 1 : 2.5) * faded + shared;
  }
  bool may_come_from(Shortening shortening) const {
    const Wide reach = std::min(0.999 * worst, kDeviations * std::sqrt(variance));
    // Coarse random numbers cancel that far by chance.
    return sum == 0 || (std::abs(sum - mean(shortening)) < reach + leeway(shortening) &&
                        reach < (is_whole ? 1e-3 : 0.2) * std::sqrt(squares));
  }
};
using Lines = std::vector<const Line*>;

std::vector<double> by_magnitude(std::span<const double> numbers) {
  std::vector<double> sorted;
  std::ranges::copy_if(numbers, std::back_inserter(sorted),
                       [](double x) { return x != 0 && std::isfinite(x); });
  std::ranges::sort(sorted, {}, [](double x) { return std::abs(x); });
  return sorted;
}

// With the largest, which may alone show that the digits are significant ones.
std::vector<double> some_magnitudes(std::vector<double> sorted, std::size_t most) {
  for (double& number : sorted) number = std::abs(number);
  sorted.erase(std::ranges::unique(sorted).begin(), sorted.end());
  if (sorted.size() <= most) return sorted;
  std::vector<double> some;
  for (std::size_t k = 0; k < most; ++k) some.push_back(sorted[k * (sorted.size() - 1) / (most - 1)]);
  return some;
}

// What a difference leaves in place of a zero has few bits, though nothing has shortened it.
void drop_residues(std::vector<double>& magnitudes) {
  const double limit = magnitudes.empty() ? 0 : std::min(1e-3, kArithmetic * magnitudes.back());
  std::erase_if(magnitudes, [&](double x) {
    return x < limit && std::countr_zero(std::bit_cast<std::uint64_t>(x)) >= 37;
  });
}

// Equal magnitudes have equal errors.
Line measure(std::span<const double> sorted, const Formats& formats, std::span<const double> another,
             Index length) {
  Line line{.nonzero = std::ssize(sorted)};
  std::map<int, Index> in_format;
  Index ones = 0;
  bool is_typed = false;
  for (std::size_t first = 0, end = 0; first < sorted.size(); first = end) {
    const double magnitude = std::abs(sorted[first]);
    LastDigit digit = formats.last_digit_of(magnitude);
    const bool recurs =
        std::ranges::binary_search(another, magnitude, {}, [](double x) { return std::abs(x); });
    // Such as a penalty, or the 1 on every line's diagonal.
    const bool is_diagonal = magnitude == std::abs(sorted.back());
    if (digit.zeros >= (!recurs ? 5 : is_diagonal ? 1 : 3)) digit.unit = 0;
    Wide net = 0;
    for (; end < sorted.size() && std::abs(sorted[end]) == magnitude; ++end) {
      const Wide number = sorted[end];
      line.sum += number, line.moduli += magnitude, line.squares += number * number;
      line.cubes += number * number * magnitude;
      net += sign(sorted[end]) * digit.unit;
      for (const Shortening way : kShortenings)
        line.means[int(way)] += mean_error(way, sorted[end]) * digit.unit;
    }
    const Index count = Index(end - first);
    if (digit.zeros == 0 && !digit.is_stray) line.unround += count;
    // A support that was added to the diagonal has digits of its own.
    is_typed |= digit.is_stray && is_diagonal;
    if (digit.unit == 0) continue;
    line.short_ones += count;
    if ((in_format[digit.format] += count) > in_format[line.format])
      line.format = digit.format, line.is_whole = digit.is_whole;
    line.least_unit = std::min<Wide>(line.least_unit, digit.unit);
    line.worst += std::abs(net) / 2, line.variance += net * net / 12;
    const bool is_shared = recurs && magnitude > 1e3 * digit.unit;
    if (is_shared && is_diagonal) line.shared = std::abs(net) / 2;
    if (digit.zeros < 2 && !is_shared) line.own_variance += Wide(count) * digit.unit * digit.unit / 12;
    if (magnitude < 1.5 * digit.unit) ones += count;
    // Numbers of a few units are equal by chance.
    if (magnitude < 100 * digit.unit) {
      line.variance += (Wide(count) * digit.unit * digit.unit - net * net) / 12;
      line.worst += (Wide(count) * digit.unit - std::abs(net)) / 2;
    }
  }
  if (is_typed) line.format = 0;
  if (std::abs(line.sum) <=
      std::min(kArithmetic * line.moduli, line.format && line.worst > 0 ? line.worst / 100 : kInfinity))
    line.sum = 0;
  // A kernel of 1/r² on a surface has as much in each decade of its entries' sizes.
  if (const double zeros = double(length - std::ssize(sorted)); ones > 0) {
    line.faded = line.least_unit *
                 (0.1 * double(ones) + 0.75 * double(ones) * std::log1p(zeros / (1.5 * double(ones))));
  }
  return line;
}

// That a line's errors sum to less than `limit` above their mean. They sum to whole units, which all but
// settles one.
double chance_below(const Line& line, Wide limit) {
  const Wide one = line.least_unit * line.least_unit / 12;
  return double(
      std::erfc(-limit /
                std::sqrt(2 * (line.own_variance < 2.5 * one ? one / 100 : line.own_variance - 0.8 * one))) /
      2);
}

double chance_of_at_least(Index count, std::span<const double> chances) {
  std::vector<double> exactly{1};
  for (const double chance : chances) {
    exactly.push_back(0);
    for (std::size_t k = exactly.size(); k-- > 0;)
      exactly[k] = exactly[k] * (1 - chance) + (k ? exactly[k - 1] * chance : 0);
  }
  double sum = 0;
  for (const double each : std::span(exactly).subspan(std::max<Index>(0, count))) sum += each;
  return sum;
}

// That so many squares come to this share of what is expected, or lie further off: Chernoff's bound on χ².
double chance_of_scatter(double share, double count) {
  return std::pow(share * std::exp(1 - share), count / 2);
}

// Without a `shortening`, the errors may have any mean.
bool too_many_are_equal(const Lines& lines, std::optional<Shortening> shortening) {
  // Supports of a few units do not come with both signs.
  const auto are_many = [&](int sign) {
    const auto is_one = [&](const Line* line) {
      return sign * line->sum > 0 && sign * line->sum <= line->worst;
    };
    return 8 * std::ranges::count_if(lines, is_one) > std::ssize(lines) + 8;
  };
  if (are_many(1) && are_many(-1)) return false;
  const auto equals_of = [&](const Line* one) {
    return std::ranges::count_if(
        lines, [&](const Line* other) { return std::abs(one->sum - other->sum) <= 1e-3 * one->least_unit; });
  };
  const Line* const commonest = std::ranges::max(lines, {}, equals_of);
  std::vector<double> chances;
  for (const Line* line : lines) {
    const Wide off = shortening ? std::max<Wide>(0, std::abs(commonest->sum - line->mean(*shortening)) -
                                                        line->leeway(*shortening))
                                : 0;
    const Wide half = std::max(line->least_unit / 2, kArithmetic * line->moduli);
    chances.push_back(chance_below(*line, half - off) - chance_below(*line, -half - off));
  }
  // Some value is always the commonest.
  return chance_of_at_least(equals_of(commonest) - (commonest->sum == 0 ? 0 : 2), chances) <
             (shortening ? kHardly / 10 : kHardly) &&
         3 * equals_of(commonest) > std::ssize(lines) + 3;
}

bool scatter_too_little(const Lines& lines) {
  Wide weights = 0, mean = 0, squares = 0, least = 0, most = 0;
  double count = -1, all_above = 1, all_below = 1;
  for (const Line* line : lines) {
    if (line->own_variance > 0)
      weights += 1 / line->own_variance, mean += line->sum / line->own_variance, ++count;
  }
  if (count < 1) return false;
  mean /= weights;
  for (const Line* line : lines) {
    if (line->own_variance == 0) continue;
    squares += (line->sum - mean) * (line->sum - mean) / line->own_variance;
    all_above *= chance_below(*line, line->least_unit / 2 + mean);
    all_below *= chance_below(*line, line->least_unit / 2 - mean);
    least = std::min(least, line->sum), most = std::max(most, line->sum);
    // Equal sums are no rarer than a unit is small.
    if (std::abs(line->sum - mean) < line->least_unit / 2)
      squares += line->least_unit * line->least_unit / 12 / line->own_variance;
  }
  // Where only a lost far field could have given all sums one sign, less is enough.
  const bool is_faint = lines[0]->faded * lines[0]->faded > lines[0]->variance &&
                        std::abs(mean) * std::sqrt(weights) > kDeviationsOfMean;
  return chance_of_scatter(std::min(1., double(squares) / count), count) < kHardlyForScatter ||
         std::min(least < 0 ? 1 : all_above, most > 0 ? 1 : all_below) < (is_faint ? kSeldom : kHardly);
}

bool come_from(const Lines& lines, Shortening shortening) {
  if (lines.empty()) return true;
  Wide off = 0, leeway = 0, squares = 0;
  Lines explained;
  Index zeros = 0;
  for (const Line* line : lines) {
    if (!line->may_come_from(shortening)) continue;
    explained.push_back(line), zeros += line->sum == 0;
    if (line->variance == 0) continue;
    const Wide own = line->sum - line->mean(shortening),
               beyond = std::max<Wide>(0, std::abs(own) - line->leeway(shortening));
    off += own / std::sqrt(line->variance), squares += beyond * beyond / line->variance;
    leeway += (line->leeway(shortening) + std::abs(line->mean(shortening)) / 10) / std::sqrt(line->variance);
  }
  const Index within = std::ssize(explained);
  // Sums far beyond any rounding are true ones, and say nothing against so many that fit.
  const Index gross = within < 8 ? 0 : std::ranges::count_if(lines, [](const Line* line) {
    return std::abs(line->sum) > 1e4 * line->worst;
  });
  if (4 * within < 3 * (std::ssize(lines) - gross) ||
      chance_of_scatter(std::max(1., double(squares / Wide(2 * within))), double(within)) < kHardlyForScatter)
    return false;
  // Whole numbers count as exact, unless nearly all their sums speak against it.
  if (lines[0]->is_whole && (within < 8 || 3 * zeros > within)) return false;
  return std::abs(off) <= leeway + kDeviationsOfMean * std::sqrt(Wide(within)) &&
         !too_many_are_equal(explained, shortening);
}

// Returns the most that it may be, beside a line's magnitudes, or zero if there is none.
Wide level_of_noise(std::span<const Line> all) {
  constexpr Index kFewestLines = 5;
  Index count = 0, zeros = 0, above = 0, below = 0;
  Wide least = 0, most = 0;
  std::vector<Wide> by_digits;
  for (const Line& line : all) {
    if (!line.counts) continue;
    ++count, zeros += line.sum == 0;
    const Wide share = line.sum / line.moduli;
    if (!(std::abs(share) <= kMostNoise)) continue;
    above += share > 0, below += share < 0;
    least = std::min(least, share), most = std::max(most, share);
    by_digits.push_back(line.format ? 2 * kDeviations * std::sqrt(line.variance) / line.moduli : 0);
  }
  std::ranges::sort(by_digits);
  const Index tiny = above + below;
  const bool is_noise = tiny >= kFewestLines && 4 * (tiny + zeros) >= 3 * count &&
                        8 * std::min(above, below) >= tiny && most - least > by_digits[by_digits.size() / 2];
  return is_noise ? 4 * std::min(most, -least) : 0;
}

// If all numbers of a line but one are round, shortening cannot have spoilt their sum.
void drop_formats_of_one_number(std::span<Line> lines) {
  std::map<int, Index> votes;
  for (const Line& line : lines) votes[line.format] += line.unround >= 2 ? 1 : -1;
  for (Line& line : lines) line.format = votes[line.format] < 0 ? 0 : line.format;
}

// The lines of one format have one history.
void mark_rounding(std::span<const Line> lines, LineSums& sums) {
  std::map<int, Lines> by_format;
  Index counted = 0;
  for (const Line& line : lines) {
    if (!line.format) continue;
    if (Lines& alike = by_format[line.format]; line.counts) alike.push_back(&line), ++counted;
  }
  sums.are_orderly = 2 * counted > std::ranges::count_if(lines, &Line::counts);
  for (const auto& [format, alike] : by_format) {
    if (!alike.empty() && (too_many_are_equal(alike, std::nullopt) || scatter_too_little(alike))) continue;
    sums.are_orderly = false;
    for (const Shortening shortening : kShortenings) {
      if (!come_from(alike, shortening)) continue;
      for (std::size_t k = 0; k < lines.size(); ++k) {
        if (lines[k].format == format && lines[k].sum != 0 && lines[k].may_come_from(shortening))
          sums.kinds[k] = LineSums::rounding;
      }
    }
  }
}

bool show_no_errors(std::span<const Line> lines, std::span<const LineSums::Kind> kinds) {
  Index all = 0, zeros = 0, small = 0, errors = 0;
  for (std::size_t k = 0; k < lines.size(); ++k) {
    if (!lines[k].format || !lines[k].counts) continue;
    ++all, zeros += lines[k].sum == 0,
        small += std::abs(lines[k].sum) <= std::min(4 * lines[k].worst, lines[k].moduli / 30);
    errors += kinds[k] == LineSums::rounding || kinds[k] == LineSums::noise;
  }
  return all > 0 && 4 * (errors > 0 ? zeros : small) >= 3 * all;
}

LineSums judge_as_they_are(std::span<const SampledLine> sampled, bool were_rescaled) {
  constexpr int kOwnFormat = -1;
  std::vector<std::vector<double>> some;
  std::vector<double> pooled;
  for (const SampledLine& line : sampled) {
    some.push_back(some_magnitudes(by_magnitude(line.numbers), kNumbersPerLine));
    drop_residues(some.back());
    pooled.insert(pooled.end(), some.back().begin(), some.back().end());
  }
  const Formats common(some_magnitudes(by_magnitude(pooled), pooled.size()));

  LineSums sums;
  std::vector<Line> lines;
  for (std::size_t k = 0; k < sampled.size(); ++k) {
    // A patch may be coarser than the rest.
    Index round = 0, zeros = 0;
    for (const double magnitude : some[k]) {
      const int own = common.last_digit_of(magnitude).zeros;
      round += own > 0, zeros += own;
    }
    const Formats own(zeros >= 6 && 5 * round > 4 * std::ssize(some[k]) ? some[k]
                                                                        : std::span<const double>());
    sums.formats.push_back(own.empty() ? common : own);
    Line line = measure(by_magnitude(sampled[k].numbers), sums.formats[k],
                        by_magnitude(sampled[(k + sampled.size() / 2) % sampled.size()].numbers),
                        std::ssize(sampled[k].numbers));
    if (line.format && !own.empty()) line.format = kOwnFormat;
    if (were_rescaled && line.moduli > kLargestCount) line.is_whole = false;
    line.counts = sampled[k].is_drawn && std::ranges::none_of(lines, [&](const Line& other) {
                    return other.counts && std::abs(other.squares - line.squares) <= 1e-15 * line.squares &&
                           std::abs(other.cubes - line.cubes) <= 1e-15 * line.cubes;
                  });
    sums.kinds.push_back(line.sum == 0 ? LineSums::zero : LineSums::support);
    lines.push_back(line);
  }
  drop_formats_of_one_number(lines);
  mark_rounding(lines, sums);
  const Wide noise = level_of_noise(lines);
  Index nonzero = 0, short_ones = 0;
  for (std::size_t k = 0; k < lines.size(); ++k) {
    if (sums.kinds[k] == LineSums::support && std::abs(lines[k].sum) <= noise * lines[k].moduli)
      sums.kinds[k] = LineSums::noise;
    nonzero += lines[k].nonzero,
        short_ones += lines[k].format && !lines[k].is_whole ? lines[k].short_ones : 0;
  }
  sums.look_shortened = 4 * short_ones > nonzero;
  sums.show_no_errors = show_no_errors(lines, sums.kinds);
  return sums;
}

bool is_common(double factor, std::span<const double> magnitudes) {
  const std::vector<double> restored = without_factor(magnitudes, factor);
  if (!std::ranges::all_of(restored, [](double x) { return std::isnormal(x); })) return false;
  const Formats formats(some_magnitudes(restored, restored.size()));
  const auto is_short = [&](double x) { return formats.last_digit_of(x).unit > 0; };
  return 2 * std::ranges::count_if(restored, is_short) > std::ssize(restored);
}

// One factor may be common to all, or else each line may have its own. Nothing, unless most have one.
std::vector<double> factors_of(std::span<const SampledLine> sampled) {
  std::vector<double> pooled, factors;
  for (const SampledLine& line : sampled) {
    const std::vector<double> own = some_magnitudes(by_magnitude(line.numbers), line.numbers.size());
    factors.push_back(common_factor(own));
    std::ranges::copy(some_magnitudes(own, 8 * kNumbersPerLine), std::back_inserter(pooled));
  }
  const std::vector<double> all = some_magnitudes(by_magnitude(pooled), pooled.size());
  const double common = common_factor(all);
  if (common > 0 && is_common(common, some_magnitudes(all, kNumbersPerLine)))
    std::ranges::fill(factors, common);
  const auto shows_nothing = [](double factor) {
    return factor == 0 || is_power_of(10, factor) || is_power_of(2, factor);
  };
  if (2 * std::ranges::count_if(factors, shows_nothing) >= std::ssize(factors)) return {};
  std::ranges::replace(factors, 0., 1.);
  return factors;
}

}  // namespace

double mean_error(Shortening shortening, double number) {
  return std::array{0., -sign(number), -1., 1.}[int(shortening)] / 2;
}

LineSums judge_sums(std::span<const SampledLine> sampled) {
  LineSums sums = judge_as_they_are(sampled, false);
  sums.factors.assign(sampled.size(), 1);
  if (sums.are_orderly || std::ranges::count(sums.kinds, LineSums::support) == 0) return sums;
  const std::vector<double> factors = factors_of(sampled);
  if (factors.empty()) return sums;
  std::vector<std::vector<double>> restored(sampled.size());
  std::vector<SampledLine> lines;
  for (std::size_t k = 0; k < sampled.size(); ++k)
    lines.push_back({restored[k] = without_factor(sampled[k].numbers, factors[k]), sampled[k].is_drawn});
  const LineSums earlier = judge_as_they_are(lines, true);
  sums.were_rescaled = true;
  // Small multiples of a factor are exact ones, unless their sums speak against it.
  const bool are_long = std::ranges::any_of(restored[0], [](double x) { return std::abs(x) >= kLongCount; });
  // Short numbers are multiples of any part of their unit too.
  const double largest =
      std::abs(std::ranges::max(sampled[0].numbers, {}, [](double x) { return std::abs(x); }));
  const auto unit_of = [](const LineSums& found, double x) {
    return std::isnormal(x) ? found.formats[0].last_digit_of(x).unit : 0;
  };
  const bool is_finer =
      sums.look_shortened &&
      unit_of(earlier, without_factor(largest, factors[0])) * factors[0] < unit_of(sums, largest);
  if (are_long && !is_finer && earlier.look_shortened && !earlier.are_orderly && !earlier.show_no_errors)
    sums.look_shortened = true, sums.formats = earlier.formats, sums.factors = factors;
  for (std::size_t k = 0; k < sampled.size(); ++k) {
    if (earlier.kinds[k] == LineSums::rounding) sums.kinds[k] = LineSums::rounding;
  }
  return sums;
}

}  // namespace farsolve::numeric
