#include "numeric/low_rank/fine/row_packer.hpp"

#include <ranges>

#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/compression.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Of the tolerance. Interpolating magnifies rounding errors two or three times.
constexpr double kRoundingShare = 0.15;
// The diagonal tile has the largest entries, and their rounding would outweigh all else.
constexpr double kMostDiagonalError = 1e-7;
// A float has a column's factor, and a double its product with a row's.
constexpr int kMostColumnExponent = 120, kMostRowExponent = 800;
// So many vectors stay in the first-level cache.
constexpr Index kGatheredAtOnce = 128;

template <Entry E>
FARSOLVE_VECTORIZED void gather(const E* row, double row_factor, const std::int32_t* columns,
                                const float* factors, Index count, E* __restrict to) {
  for (Index j = 0; j < count; ++j) to[j] = row[columns[j]] * (row_factor * factors[j]);
}

}  // namespace

RunWriter::RunWriter(const Analysis& analysis, const Order& order, Index position,
                     std::span<const Index> own_tiles, Index reals_per_entry)
    : order_(order),
      strip_(analysis.tiling.block_of(position)),
      height_(analysis.tiling.width(strip_)),
      magnification_(analysis.untying.magnification_at(position)),
      tiles_(tiles_for(order, strip_, own_tiles)) {
  const Tiling& tiling = analysis.tiling;
  Bytes most =
      order.samples > 0 ? tiling.blocks() * digits::largest_size(order.samples * reals_per_entry) : 0;
  for (const Index tile : tiles_) most += digits::largest_size(tiling.width(tile) * reals_per_entry);
  packed_ = Buffer::allocate(most);
  end_ = packed_.data();
}

std::vector<Index> RunWriter::tiles_for(const Order& order, Index strip, std::span<const Index> own_tiles) {
  std::vector<Index> tiles(order.is_first(), strip);
  tiles.insert(tiles.end(), order.whole.begin(), order.whole.end());
  tiles.insert(tiles.end(), own_tiles.begin(), own_tiles.end());
  return tiles;
}

double RunWriter::least_error(const Order& order, Index height) {
  constexpr double kLeastDiagonalRow = 0.1;
  return kRoundingShare * std::min(order.tolerance * order.least_norm / std::sqrt(double(height)),
                                   kMostDiagonalError * kLeastDiagonalRow);
}

digits::Allowance RunWriter::allowance_for(const Order& order, double tolerance, Index samples,
                                           Index height) {
  const double of_row = order.least_norm * std::sqrt(double(samples) / double(height));
  return {kRoundingShare * tolerance * of_row, kRoundingShare * tolerance};
}

// What is left of tied rows is far smaller than they are, so their own norms say nothing.
digits::Allowance RunWriter::allowance_for(double tolerance, Index samples) const {
  const digits::Allowance usual = allowance_for(order_, tolerance, samples, height_);
  return magnification_ ? digits::Allowance{usual.absolute / *magnification_, 0} : usual;
}

void RunWriter::write(std::span<const double> numbers, digits::Allowance allowance) {
  end_ = (order_.is_plain ? digits::write : digits::write_tightly)(numbers, allowance, end_);
}

void RunWriter::write_sketch(std::span<const double> samples) {
  write(samples, allowance_for(order_.tolerance, order_.samples));
}

void RunWriter::write_entries(Index tile, std::span<const double> numbers) {
  const double tolerance = tile == strip_ ? std::min(order_.tolerance, kMostDiagonalError) : order_.tolerance;
  write(numbers, allowance_for(tolerance, 1));
}

Buffer RunWriter::result(std::span<const std::byte> of_bundle) const {
  const Buffer all = Buffer::allocate(std::ssize(of_bundle) + (end_ - packed_.data()));
  std::copy(packed_.data(), end_, std::ranges::copy(of_bundle, all.data()).out);
  return all;
}

RowPacker::Prepared::Prepared(Order given) : order(std::move(given)) {
  if (order.samples > 0) sketcher.emplace(order.samples, order.is_further());
}

RowPacker::RowPacker(const Analysis& analysis, Index reals_per_entry)
    : analysis_(analysis), column_mixing_(analysis.column_untying.conjugate()) {
  const Tiling& tiling = analysis.tiling;
  const std::vector<int>& exponents = analysis.balancing.col_exponents;
  has_extreme_columns_ =
      std::ranges::any_of(exponents, [](int e) { return std::abs(e) > kMostColumnExponent; });
  for (const Index column : tiling.columns) {
    by_position_.columns.push_back(std::int32_t(column));
    by_position_.factors.push_back(has_extreme_columns_ ? 1 : float(power_of_two(exponents[column])));
  }
  if (!column_mixing_.ties.empty())
    mixing_factors_.assign(by_position_.factors.begin(), by_position_.factors.end());
  const Index together = Sketcher::kLanes / reals_per_entry;
  for (Index first = 0; first < tiling.blocks(); first += together) {
    const auto width_of = [&](Index lane) {
      return first + lane < tiling.blocks() ? tiling.width(first + lane) : 0;
    };
    Index widest = 0;
    for (Index lane = 0; lane < together; ++lane) widest = std::max(widest, width_of(lane));
    for (Index j = 0; j < widest; ++j) {
      for (Index lane = 0; lane < together; ++lane) {
        const bool inside = j < width_of(lane);
        in_lanes_.columns.push_back(inside ? by_position_.columns[tiling.starts[first + lane] + j] : 0);
        in_lanes_.factors.push_back(inside ? by_position_.factors[tiling.starts[first + lane] + j] : 0);
      }
    }
    lane_starts_.push_back(std::ssize(in_lanes_.columns));
  }
}

template <Entry E>
void RowPacker::pack_sketches(const Prepared& prepared, const E* row, double row_factor,
                              RunWriter& writer) const {
  constexpr Index kTogether = Sketcher::kLanes / kRealsIn<E>;
  const Sketcher& sketcher = *prepared.sketcher;
  const Matrix<double> sums = sketcher.begin();
  const Matrix<E> entries(kTogether, kGatheredAtOnce), samples(kTogether, sketcher.samples());
  const Matrix<E> run(sketcher.samples(), 1);
  for (Index group = 0; group + 1 < std::ssize(lane_starts_); ++group) {
    const auto is_wanted = [&](Index lane) {
      const Index tile = group * kTogether + lane;
      return tile < analysis_.tiling.blocks() && prepared.order.sketches(tile);
    };
    auto lanes = std::views::iota(Index(0), kTogether) | std::views::filter(is_wanted);
    if (lanes.empty()) continue;
    const Index width = (lane_starts_[group + 1] - lane_starts_[group]) / kTogether;
    for (Index first = 0; first < width; first += kGatheredAtOnce) {
      const Index count = std::min(kGatheredAtOnce, width - first);
      const Index place = lane_starts_[group] + first * kTogether;
      gather<E>(row, row_factor, &in_lanes_.columns[place], &in_lanes_.factors[place], count * kTogether,
                entries.data);
      sketcher.add(as_reals<E>(entries).col_range(0, count), first, sums);
    }
    sketcher.finish(sums, as_reals<E>(samples));
    for (const Index lane : lanes) {
      for (Index k = 0; k < run.rows; ++k) run(k, 0) = samples(lane, k);
      writer.write_sketch(as_reals(std::span(run.data, run.rows)));
    }
  }
}

template <Entry E>
Buffer RowPacker::pack(const Prepared& prepared, Index position, std::span<const Index> own_tiles,
                       std::span<const E> of_a) const {
  const Tiling& tiling = analysis_.tiling;
  require(std::ssize(of_a) == tiling.n(), "a row is whole");
  const int exponent = analysis_.balancing.row_exponents[tiling.rows[position]];
  const bool is_extreme = has_extreme_columns_ || std::abs(exponent) > kMostRowExponent;
  std::vector<E> scaled;
  if (is_extreme) {
    scaled.assign(of_a.begin(), of_a.end());
    for (Index i = 0; double& number : as_reals(std::span(scaled))) {
      const int of_column = analysis_.balancing.col_exponents[i++ / kRealsIn<E>];
      number = std::ldexp(number, exponent + (has_extreme_columns_ ? of_column : 0));
    }
  }
  if (!column_mixing_.ties.empty()) {
    if (!is_extreme) scaled.assign(of_a.begin(), of_a.end());
    column_mixing_.apply_scattered<E>(tiling.columns, mixing_factors_,
                                      {scaled.data(), tiling.n(), 1, tiling.n()});
  }
  const E* const row = scaled.empty() ? of_a.data() : scaled.data();
  const double row_factor = is_extreme ? 1 : power_of_two(exponent);

  RunWriter writer(analysis_, prepared.order, position, own_tiles, kRealsIn<E>);
  if (prepared.sketcher) pack_sketches<E>(prepared, row, row_factor, writer);
  const Matrix<E> entries(kWidestTile, 1);
  for (const Index tile : writer.tiles()) {
    const Index first = tiling.starts[tile], width = tiling.width(tile);
    gather<E>(row, row_factor, &by_position_.columns[first], &by_position_.factors[first], width,
              entries.data);
    writer.write_entries(tile, as_reals(std::span(entries.data, width)));
  }
  return writer.result();
}

#define INSTANTIATE(E)                                                                                   \
  template Buffer RowPacker::pack<E>(const Prepared&, Index, std::span<const Index>, std::span<const E>) \
      const;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
