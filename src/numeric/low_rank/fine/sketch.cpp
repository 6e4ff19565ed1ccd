#include "numeric/low_rank/fine/sketch.hpp"

#include <cstring>
#include <random>

#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/fine/lanes.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kLanes = Sketcher::kLanes, kBands = Sketcher::kBands;
static_assert(kLanes * sizeof(double) == 2 * sizeof(Lanes));
using Slots = std::array<std::uint16_t, kBands>;

struct Draws {
  std::array<Slots, kWidestTile> slots, further_slots;
  std::array<std::array<double, kProbes>, kWidestTile> probes;
};

const Draws& draws() {
  static const Draws all = [] {
    std::mt19937_64 random(2);
    Draws made;
    for (Index p = 0; p < kWidestTile; ++p) {
      for (std::uint16_t& draw : made.slots[p]) draw = std::uint16_t(random());
      for (double& weight : made.probes[p])
        weight = std::sqrt(3.0) * 0x1p-63 * double(std::int64_t(random()));
    }
    for (Slots& slots : made.further_slots) {
      for (std::uint16_t& draw : slots) draw = std::uint16_t(random());
    }
    return made;
  }();
  return all;
}

FARSOLVE_VECTORIZED void add_columns(View<const double> columns, const Slots* slots,
                                     const std::array<double, kProbes>* weights, View<double> sums) {
  constexpr Index kAhead = 16;
  Lanes* const buckets = reinterpret_cast<Lanes*>(sums.data);
  Lanes* const last = buckets + 2 * (sums.cols - kProbes);
  Lanes probes[2 * kProbes];
#pragma GCC unroll 8
  for (Index k = 0; k < 2 * kProbes; ++k) probes[k] = last[k];
  for (Index p = 0; p < columns.cols; ++p) {
    __builtin_prefetch(columns.column(std::min(p + kAhead, columns.cols - 1)));
    const Lanes* const x = reinterpret_cast<const Lanes*>(columns.column(p));
    const Lanes low = x[0], high = x[1];
#pragma GCC unroll 4
    for (Index k = 0; k < kProbes; ++k)
      probes[2 * k] += low * weights[p][k], probes[2 * k + 1] += high * weights[p][k];
#pragma GCC unroll 4
    for (Index band = 0; band < kBands; ++band) {
      Lanes* const bucket = buckets + 2 * slots[p][band];
      bucket[0] += low, bucket[1] += high;
    }
  }
#pragma GCC unroll 8
  for (Index k = 0; k < 2 * kProbes; ++k) last[k] = probes[k];
}

FARSOLVE_VECTORIZED void add_places(View<const double> columns, std::span<const Sketcher::Place> places,
                                    const Slots* slots, const std::array<double, kProbes>* weights,
                                    Index sparse, double* y) {
  const double factor = std::sqrt(double(sparse / kBands)), factors[2] = {factor, -factor};
  Lanes* const samples = reinterpret_cast<Lanes*>(y);
  Lanes probes[2 * kProbes];
#pragma GCC unroll 8
  for (Index k = 0; k < 2 * kProbes; ++k) probes[k] = samples[2 * sparse + k];
  for (const auto [column, p] : places) {
    const Lanes* const x = reinterpret_cast<const Lanes*>(columns.column(column));
    const Lanes low = x[0], high = x[1];
#pragma GCC unroll 4
    for (Index k = 0; k < kProbes; ++k)
      probes[2 * k] += low * weights[p][k], probes[2 * k + 1] += high * weights[p][k];
#pragma GCC unroll 4
    for (Index band = 0; band < kBands; ++band) {
      Lanes* const sample = samples + (slots[p][band] & ~1);
      const double weight = factors[slots[p][band] & 1];
      sample[0] += low * weight, sample[1] += high * weight;
    }
  }
#pragma GCC unroll 8
  for (Index k = 0; k < 2 * kProbes; ++k) samples[2 * sparse + k] = probes[k];
}

FARSOLVE_VECTORIZED void take_samples(View<double> sums, double factor, View<double> y) {
  const Lanes* const buckets = reinterpret_cast<const Lanes*>(sums.data);
  const Index sparse = y.cols - kProbes;
  for (Index j = 0; j < y.cols; ++j) {
    for (Index half = 0, top = 0; top < y.rows; ++half, top += kLanes / 2) {
      Lanes sample = buckets[2 * (sparse + j) + half];
      if (j < sparse) sample = (buckets[4 * j + half] - buckets[4 * j + 2 + half]) * factor;
      if (top + kLanes / 2 <= y.rows) {
        *reinterpret_cast<Lanes*>(&y(top, j)) = sample;
      } else {
        for (Index i = top; i < y.rows; ++i) y(i, j) = sample[i - top];
      }
    }
  }
  std::fill_n(sums.data, kLanes * sums.cols, 0);
}

}  // namespace

Sketcher::Sketcher(Index samples, bool is_further) : samples_(samples), slots_(kWidestTile) {
  require(samples > 0 && is_sketch_width(samples), "a sketch has whole bands");
  const Index band = (samples - kProbes) / kBands;
  const auto& drawn = is_further ? draws().further_slots : draws().slots;
  for (Index p = 0; p < kWidestTile; ++p) {
    for (Index k = 0; k < kBands; ++k) slots_[p][k] = 2 * k * band + (drawn[p][k] * 2 * band >> 16);
  }
}

void Sketcher::add(View<const double> columns, Index first, View<double> sums) const {
  require(columns.rows == kLanes && first + columns.cols <= kWidestTile, "a tile is no wider than Ω");
  add_columns(columns, slots_.data() + first, draws().probes.data() + first, sums);
}

void Sketcher::add_scattered(View<const double> columns, std::span<const Place> places, double* y) const {
  require(columns.rows == kLanes, "columns fill the lanes");
  add_places(columns, places, slots_.data(), draws().probes.data(), samples_ - kProbes, y);
}

void Sketcher::finish(View<double> sums, View<double> y) const {
  take_samples(sums, std::sqrt(double((samples_ - kProbes) / kBands)), y);
}

template <Entry E>
Matrix<E> Sketcher::of(View<const E> a) const {
  const Matrix<E> y(a.rows, samples_);
  const Matrix<double> sums = begin();
  const View<const double> reals = as_reals(a);
  require(reals.stride >= round_up(reals.rows, kLanes), "rows are stored in whole lanes");
  for (Index top = 0; top < reals.rows; top += kLanes) {
    add(reals.row_range(top, top + kLanes), 0, sums);
    finish(sums, as_reals<E>(y).clipped(top, 0, kLanes, kAll));
  }
  return y;
}

// With an odd number of cache lines from one column to the next, a row's entries use all of the cache's sets.
template <Entry E>
Matrix<E> Sketcher::padded(Index rows, Index cols) {
  constexpr Index kInLine = kLanes / kRealsIn<E>;
  const Matrix<E> a((ceil_div(rows, kInLine) | 1) * kInLine, cols);
  for (Index j = 0; j < cols; ++j) std::fill(a.column(j) + rows, a.column(j) + a.rows, E{});
  return a;
}

#define INSTANTIATE(E)                                     \
  template Matrix<E> Sketcher::of<E>(View<const E>) const; \
  template Matrix<E> Sketcher::padded<E>(Index, Index);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
