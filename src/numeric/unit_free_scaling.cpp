// Curtis and Reid's least-squares scaling (J. Inst. Math. Appl. 10, 1972), which is the same in any units,
// but heeds tiny entries as much as large ones. Then a few of Sinkhorn's sweeps, which heed only the large.
#include "numeric/unit_free_scaling.hpp"

#include <numeric>
#include <optional>

#include "core/validation.hpp"

namespace farsolve::numeric {
namespace {

constexpr int kFractionBits = 16, kShareBits = 36;
constexpr Logarithm kOneBit = 1 << kFractionBits;
// A chain of entries can ask for any ratio between its ends, and x has to stay within FP64's range.
constexpr Logarithm kWidestScale = 500 * kOneBit;
constexpr int kMostTop = 9999;

constexpr int kMostGradientSteps = 48, kMostSweeps = 12;
constexpr double kSettledExcess = kOneBit / 64.0;
constexpr Logarithm kSettledSweep = kOneBit / 2;
// Ordinary scales of a model without constraints are within about 2⁵ of these.
constexpr int kSlightSpread = 6;
// Unknowns whose ordinary scales lie within this many bits show no sign of units that could spoil a verdict.
constexpr int kLikeUnitsSpread = 20;
// A sparse matrix has no column that is over half full, with these limits on the number of entries.
constexpr Index kFewEntries = 6, kManyEntries = 32;
// An entry that is this many bits under the largest of its row and column may be noise in place of a zero.
constexpr int kFaint = 30;

using Logarithms = std::vector<Logarithm>;

Index most_if_sparse(Index n) { return std::clamp(n / 2, kFewEntries, kManyEntries); }

double larger_part(double x) { return std::abs(x); }
double larger_part(Complex z) { return std::max(std::abs(z.real()), std::abs(z.imag())); }

// Linear between powers of two, which is near enough, and the same on every machine.
Logarithm logarithm(double positive) {
  if (positive < std::numeric_limits<double>::min()) return logarithm(positive * 0x1p64) - 64 * kOneBit;
  return (magnitude_bits(positive) >> (52 - kFractionBits)) - 1023 * kOneBit;
}

// Its inverse, in units of 2⁻³⁶, for a power under 2.
std::int64_t power(Logarithm of) {
  const std::int64_t mantissa = (kOneBit + (of & (kOneBit - 1))) << (kShareBits - kFractionBits);
  return mantissa >> std::min<Logarithm>(-(of >> kFractionBits), 63);
}

Logarithm whole_bits(Logarithm of) { return of & ~(kOneBit - 1); }

// scales + step·direction, about a mean of zero.
Logarithms moved(const Logarithms& scales, double step, const std::vector<double>& direction) {
  std::vector<double> sums(scales.size());
  for (std::size_t j = 0; j < sums.size(); ++j) sums[j] = double(scales[j]) + step * direction[j];
  const double mean = std::accumulate(sums.begin(), sums.end(), 0.0) / double(sums.size());
  Logarithms result;
  for (const double sum : sums)
    result.push_back(std::llround(std::clamp<double>(sum - mean, -kWidestScale, kWidestScale)));
  return result;
}

// Minimises Σ log²|rᵢ·aᵢⱼ·cⱼ| by conjugate gradients. The columns' excesses are the gradient, which is linear
// in the scales, so one pass gives a product with the Hessian.
Logarithms least_squares_scales(const ScalingPasses& passes, const ColumnTally& unscaled) {
  const Index n = passes.n;
  const Logarithms zeros(n);
  Logarithms scales = zeros;
  std::vector<double> gradient(n), direction(n), image(n);
  for (Index j = 0; j < n; ++j) gradient[j] = double(unscaled[j].excess);
  double before = kInfinity;
  for (int step = 0; step < kMostGradientSteps; ++step) {
    double squares = 0, steepest = 0, longest = 0, curvature = 0;
    for (Index j = 0; j < n; ++j) {
      const double mean = gradient[j] / double(unscaled[j].count);
      squares += mean * gradient[j], steepest = std::max(steepest, std::abs(mean));
    }
    if (steepest < kSettledExcess) break;
    for (Index j = 0; j < n; ++j) {
      direction[j] = squares / before * direction[j] - gradient[j] / double(unscaled[j].count);
      longest = std::max(longest, std::abs(direction[j]));
    }
    const double stretch = kWidestScale / 2.0 / longest;  // so that rounding to integers does not show
    const ColumnTally along = passes.tally(moved(zeros, stretch, direction));
    for (Index j = 0; j < n; ++j) {
      image[j] = (double(along[j].excess) - double(unscaled[j].excess)) / stretch;
      curvature += direction[j] * image[j];
    }
    if (!(curvature > 0)) break;
    scales = moved(scales, squares / curvature, direction);
    for (Index j = 0; j < n; ++j) gradient[j] += squares / curvature * image[j];
    before = squares;
  }
  return scales;
}

// Towards a matrix whose magnitudes sum to 1 in every row and column. Returns whether it got there.
bool sweep_to_balance(const ScalingPasses& passes, Logarithms& scales) {
  for (int sweep = 0; sweep < kMostSweeps; ++sweep) {
    const ColumnTally tally = passes.tally(scales);
    std::vector<double> sums;
    for (Index j = 0; j < passes.n; ++j) sums.push_back(double(logarithm(double(tally[j].shares) + 1)));
    scales = moved(scales, -1, sums);
    if (std::ranges::max(sums) - std::ranges::min(sums) < kSettledSweep) return true;
  }
  return false;
}

// Then by maxima, so that every row's and every column's largest entry is in [1, 2), as in ordinary scales.
Scaling column_scaling(const ScalingPasses& passes, Logarithms scales) {
  for (Logarithm& scale : scales) scale = whole_bits(scale + kOneBit / 2);
  const ColumnTally tally = passes.tally(scales);
  Scaling scaling{.row_exponents = std::vector<int>(passes.n)};
  for (Index j = 0; j < passes.n; ++j)
    scaling.col_exponents.push_back(int((scales[j] >> kFractionBits) - tally[j].top));
  const int least = std::ranges::min(scaling.col_exponents);
  for (int& exponent : scaling.col_exponents) exponent -= least;
  return scaling;
}

double largest_column_norm(const ScalingPasses& passes, const Scaling& scaling) {
  Logarithms scales;
  for (const int exponent : scaling.col_exponents) scales.push_back(exponent * kOneBit);
  const ColumnTally tally = passes.tally(scales);
  std::int64_t largest = 0;
  for (Index j = 0; j < passes.n; ++j) largest = std::max(largest, tally[j].norm);
  return std::ldexp(double(largest), -kShareBits);
}

std::vector<RowSize> checked(std::vector<RowSize> rows) {
  for (const RowSize& row : rows) {
    validate(std::abs(double(row.exponent)) < kMostTop && row.sum >= 1 && row.sum < kInfinity,
             "a row is finite, and not all zeros");
  }
  return rows;
}

// All but its norm1.
Scaling ordinary_scaling(const ScalingPasses& passes, const ColumnTally& unscaled) {
  Scaling scaling{std::vector<int>(passes.n), std::vector<int>(passes.n)};
  Wide norm_inf = 0;
  for (Index i = 0; const RowSize& row : checked(passes.measure_rows(scaling))) {
    norm_inf = std::max(norm_inf, row.sum * wide_power_of_two(-int(row.exponent)));
    scaling.row_exponents[i++] = int(row.exponent);
  }
  for (Index j = 0; j < passes.n; ++j) scaling.col_exponents[j] = -int(unscaled[j].top);
  scaling.norm_inf_exponent = std::ilogb(norm_inf);
  scaling.norm_inf = double(norm_inf * wide_power_of_two(-scaling.norm_inf_exponent));
  return scaling;
}

int spread(const std::vector<int>& exponents, const std::vector<int>& others) {
  std::vector<int> differences(exponents.size());
  std::ranges::transform(exponents, others, differences.begin(), std::minus());
  return std::ranges::max(differences) - std::ranges::min(differences);
}

// A unit shows in a whole column. Where columns have few entries, rounding noise in place of a zero looks the
// same, and scales that lift it make a floating body look held. So a sparse matrix needs another sign of
// units.
bool may_blame_units(const ColumnTally& tally, const Scaling& ordinary) {
  const Index n = std::ssize(ordinary.col_exponents);
  Index fullest = 0;
  for (Index j = 0; j < n; ++j) fullest = std::max<Index>(fullest, tally[j].count);
  const auto [least, most] = std::ranges::minmax(ordinary.col_exponents);
  return fullest > most_if_sparse(n) || most - least > kLikeUnitsSpread;
}

// The columns that link sparse rows, as a frame's do. Those of a full matrix and its constraints do not.
std::vector<Index> sparse_part(const ColumnTally& tally, Index n) {
  std::vector<Index> columns;
  for (Index j = 0; j < n; ++j) {
    if (tally[j].sparse_count >= 2 && tally[j].count - tally[j].sparse_count <= most_if_sparse(n))
      columns.push_back(j);
  }
  return columns;
}

// The stored columns' scales after one sweep by maxima, which takes out all units of the side that it begins
// with. The ordinary one begins with the equations.
class SweepsByMaxima {
 public:
  SweepsByMaxima(const ScalingPasses& passes, const ColumnTally& unscaled, const Scaling* of_transpose)
      : passes_(passes), unscaled_(unscaled), of_transpose_(of_transpose) {}

  bool transposed() const { return of_transpose_ != nullptr; }
  Logarithms by_equations() const { return transposed() ? columns_first(*of_transpose_) : rows_first(); }
  Logarithms by_unknowns() const {
    return transposed() ? rows_first() : columns_first(passes_.scaling_of_transpose());
  }

 private:
  Logarithms rows_first() const {
    Logarithms scales;
    for (Index j = 0; j < passes_.n; ++j) scales.push_back(-unscaled_[j].top * kOneBit);
    return scales;
  }
  static Logarithms columns_first(const Scaling& of_transpose) {
    Logarithms scales;
    for (const int exponent : of_transpose.row_exponents) scales.push_back(exponent * kOneBit);
    return scales;
  }

  const ScalingPasses& passes_;
  const ColumnTally& unscaled_;
  const Scaling* of_transpose_;
};

// How some of the stored columns look in given scales.
struct Look {
  Logarithms scales;              // of all columns
  int column_spread, row_spread;  // of their scales, and of their sparse rows' largest entries, in bits
  Index faint_columns;            // those with an entry that may be noise
  bool balanced;                  // as by Sinkhorn's sweeps
};

Look look_at(const ScalingPasses& passes, const std::vector<Index>& columns, Logarithms scales) {
  const ColumnTally tally = passes.tally(scales);
  int least = kMostTop, greatest = -kMostTop;
  Index faint_columns = 0;
  Logarithms own, sums;
  for (const Index j : columns) {
    least = std::min(least, tally[j].least_unit), greatest = std::max(greatest, tally[j].greatest_unit);
    faint_columns += tally[j].faintest <= -kFaint;
    own.push_back(scales[j]), sums.push_back(logarithm(double(tally[j].shares) + 1));
  }
  const auto range = [](const Logarithms& all) { return std::ranges::max(all) - std::ranges::min(all); };
  return {std::move(scales), int(range(own) >> kFractionBits), greatest - least, faint_columns,
          range(sums) < kSettledSweep};
}

// Entries that fall away by a hundred orders rule the least squares, and lead them further than Sinkhorn's
// sweeps come back. If the unknowns' maxima alone give the balance that those missed, they serve instead.
Logarithms balanced_scales(const ScalingPasses& passes, const ColumnTally& unscaled,
                           const SweepsByMaxima& sweeps) {
  Logarithms scales = least_squares_scales(passes, unscaled);
  if (sweep_to_balance(passes, scales)) return scales;
  std::vector<Index> all(passes.n);
  std::iota(all.begin(), all.end(), 0);
  const Look simple = look_at(passes, all, sweeps.by_unknowns());
  return simple.balanced ? simple.scales : scales;
}

// The same doubt as in may_blame_units(), for a sparse part. If its units are mixed on one side at most, the
// sweep that begins there shows it as it was assembled. Returns that sweep's scales if it may hold noise.
std::optional<Logarithms> scales_as_assembled(const ScalingPasses& passes, const std::vector<Index>& part,
                                              const SweepsByMaxima& sweeps, const Logarithms& found) {
  const Look first = look_at(passes, part, sweeps.by_equations());
  if ((sweeps.transposed() ? first.row_spread : first.column_spread) <= kLikeUnitsSpread)
    return first.faint_columns > 0 ? std::optional(first.scales) : std::nullopt;

  const Look second = look_at(passes, part, sweeps.by_unknowns());
  const int of_equations = sweeps.transposed() ? second.column_spread : second.row_spread;
  if (of_equations > kLikeUnitsSpread || second.faint_columns == 0) return std::nullopt;
  if (second.balanced) return second.scales;
  // Equations in two units can look alike too, but leave a faint entry in most columns.
  if (2 * second.faint_columns >= std::ssize(part)) return std::nullopt;
  // This sweep can lift noise itself, so it replaces only scales that lift much more.
  if (2 * look_at(passes, part, found).faint_columns >= second.faint_columns) return std::nullopt;
  return second.scales;
}

// Such a part's columns keep those scales but for a common factor. So nothing in it is lifted.
Logarithms without_lifting_noise(const ScalingPasses& passes, const ColumnTally& unscaled,
                                 const SweepsByMaxima& sweeps, Logarithms scales) {
  const std::vector<Index> part = sparse_part(unscaled, passes.n);
  if (part.size() < 2) return scales;
  const auto kept = scales_as_assembled(passes, part, sweeps, scales);
  if (!kept) return scales;
  Logarithms shifts;
  for (const Index j : part) shifts.push_back(scales[j] - (*kept)[j]);
  std::ranges::sort(shifts);
  for (const Index j : part) scales[j] = (*kept)[j] + shifts[shifts.size() / 2];
  return scales;
}

}  // namespace

template <Entry E>
void ColumnTally::add(std::span<const Logarithm> scales, RowBlock<E> block) {
  require(block.n == std::ssize(columns_), "the rows are in the matrix");
  const auto is_scale = [](Logarithm scale) { return std::abs(double(scale)) < kMostTop * kOneBit; };
  validate(std::ssize(scales) == block.n && std::ranges::all_of(scales, is_scale), "each column has a scale");
  std::vector<std::pair<Index, Logarithm>> entries;
  for (Index i = 0; i < block.rows; ++i) {
    const std::span<const E> row = block.row(i);
    entries.clear();
    Logarithm total = 0, largest = std::numeric_limits<Logarithm>::min();
    for (Index j = 0; j < block.n; ++j) {
      if (row[j] == E(0)) continue;
      const Logarithm size = logarithm(larger_part(row[j])) + scales[j];
      entries.emplace_back(j, size);
      total += size, largest = std::max(largest, size);
    }
    if (entries.empty()) continue;
    const Logarithm mean = total / std::ssize(entries), unit = whole_bits(largest);
    std::int64_t sum = 0;
    for (const auto& [j, size] : entries) sum += power(size - unit);
    const double per_sum = std::ldexp(1.0, kShareBits) / double(sum);
    const bool sparse = std::ssize(entries) <= most_if_sparse(block.n);
    for (const auto& [j, size] : entries) {
      Column& column = columns_[j];
      const auto scaled = double(power(size - unit));
      ++column.count;
      column.excess += size - mean;
      column.shares += std::int64_t(scaled * per_sum);
      column.norm += std::int64_t(kRealsIn<E> == 1 ? scaled : scaled * modulus(row[j] / larger_part(row[j])));
      column.top = std::max(column.top, (size - unit) >> kFractionBits);
      if (!sparse) continue;
      ++column.sparse_count;
      column.faintest = std::min(column.faintest, std::int32_t((size - unit) >> kFractionBits));
      column.least_unit = std::min(column.least_unit, std::int32_t(unit >> kFractionBits));
      column.greatest_unit = std::max(column.greatest_unit, std::int32_t(unit >> kFractionBits));
    }
  }
}

void ColumnTally::add(const ColumnTally& other) {
  require(other.columns_.size() == columns_.size(), "the tallies are of one matrix");
  for (Index j = 0; Column & column : columns_) {
    const Column& more = other[j++];
    column = {column.count + more.count,
              column.excess + more.excess,
              column.shares + more.shares,
              column.norm + more.norm,
              std::max(column.top, more.top),
              column.sparse_count + more.sparse_count,
              std::min(column.faintest, more.faintest),
              std::min(column.least_unit, more.least_unit),
              std::max(column.greatest_unit, more.greatest_unit)};
  }
}

Buffer ColumnTally::encode() const {
  const Buffer bytes = Buffer::allocate(Bytes(std::span(columns_).size_bytes()));
  std::ranges::copy(columns_, bytes.as<Column>().begin());
  return bytes;
}

ColumnTally ColumnTally::decode(Index n, const Buffer& bytes) {
  validate(bytes.size() == n * Bytes(sizeof(Column)), "every column has its tally");
  const Buffer aligned = Buffer::copy_of(bytes.view());
  ColumnTally tally(n);
  for (Index j = 0; const Column& column : aligned.as<const Column>()) {
    const auto is_sum = [&](std::int64_t sum) {
      return sum >= 0 && (sum >> (kShareBits + 2)) <= column.count;
    };
    validate(column.count >= 0 && column.count <= n && is_sum(column.shares) && is_sum(column.norm) &&
                 is_sum(std::abs(column.excess / 2)) && column.top <= 0 && column.top >= -kMostTop,
             "a column's tally is of its entries");
    validate(column.sparse_count >= 0 && column.sparse_count <= column.count &&
                 column.least_unit >= -kMostTop && column.greatest_unit <= kMostTop,
             "a column's tally is of its sparse rows");
    tally.columns_[j++] = column;
  }
  return tally;
}

template <Entry E>
ScalingPasses ScalingPasses::of(RowBlock<E> a) {
  const auto tally = [a](std::span<const Logarithm> scales) {
    ColumnTally columns(a.n);
    columns.add(scales, a);
    return columns;
  };
  const auto measure = [a](const Scaling& of_columns) {
    std::vector<RowSize> rows(a.rows);
    numeric::measure_rows(of_columns, a, std::span(rows));
    return rows;
  };
  return {a.n, tally, measure, [a] { return TransposedScaling::of(a).of_transpose; }};
}

UnitFreeScaling unit_free_scaling(const ScalingPasses& passes, const Scaling* of_transpose) {
  const ColumnTally unscaled = passes.tally(Logarithms(passes.n));
  for (Index j = 0; j < passes.n; ++j) validate(unscaled[j].count > 0, "no column is all zeros");
  const Scaling ordinary = of_transpose ? *of_transpose : ordinary_scaling(passes, unscaled);

  const SweepsByMaxima sweeps(passes, unscaled, of_transpose);
  Scaling stored = column_scaling(
      passes, without_lifting_noise(passes, unscaled, sweeps, balanced_scales(passes, unscaled, sweeps)));
  const std::vector<RowSize> rows = checked(passes.measure_rows(stored));
  const double norm1 =
      of_transpose ? std::ranges::max(rows, {}, &RowSize::sum).sum : largest_column_norm(passes, stored);
  // Products with the stored matrix count on the unknowns' exponents starting from zero.
  const int shift = of_transpose ? int(std::ranges::min(rows, {}, &RowSize::exponent).exponent) : 0;
  for (int& exponent : stored.col_exponents) exponent += shift;
  Scaling balancing = stored;
  for (Index i = 0; i < passes.n; ++i) {
    stored.row_exponents[i] = int(rows[i].exponent) - shift;
    balancing.row_exponents[i] = stored.row_exponents[i] - std::ilogb(rows[i].sum);
  }

  TransposedScaling scales({stored.col_exponents, stored.row_exponents}, stored, balancing);
  Scaling& equations = of_transpose ? scales.of_transpose : scales.of_stored;
  equations.norm1 = norm1;
  equations.norm_inf = ordinary.norm_inf, equations.norm_inf_exponent = ordinary.norm_inf_exponent;
  equations.stated_row_exponents = ordinary.row_exponents;
  const bool differs = std::max(spread(equations.row_exponents, ordinary.row_exponents),
                                spread(equations.col_exponents, ordinary.col_exponents)) > kSlightSpread;
  return {std::move(scales), differs && may_blame_units(unscaled, ordinary)};
}

#define INSTANTIATE(E)                                                     \
  template void ColumnTally::add(std::span<const Logarithm>, RowBlock<E>); \
  template ScalingPasses ScalingPasses::of(RowBlock<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
