#include "codec/low_rank/sample.hpp"

#include <algorithm>
#include <cmath>

#include "codec/low_rank/factors.hpp"
#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kSide = Sample::kSide;

// One from each of kSide equal ranges, off any period that the unknowns may have.
std::array<Index, kSide> spread_over(Index count, Index prime) {
  std::array<Index, kSide> places;
  for (Index s = 0; s < kSide; ++s) places[s] = (s * count + s * prime % count) / kSide;
  return places;
}

// From sums of kSide moduli. A line whose sample is all zeros gets the largest scale.
std::vector<Small> scales_of(const std::vector<double>& sums) {
  const double largest = std::ranges::max(sums);
  std::vector<Small> scales(sums.size());
  for (std::size_t i = 0; i < sums.size() && largest != 0; ++i) {
    const std::int64_t exponent = biased_exponent(sums[i] > 0 ? sums[i] : largest) - kExponentBias - 5;
    scales[i] = Small(std::clamp<std::int64_t>(exponent, -kLargestScale, kLargestScale));
  }
  return scales;
}

FARSOLVE_VECTORIZED void add_moduli(const double* __restrict x, Index count, double* __restrict sums) {
  for (Index j = 0; j < count; ++j) sums[j] += std::abs(x[j]);
}

FARSOLVE_VECTORIZED void subtract_outer(const double* __restrict u, const double* __restrict v, Index width,
                                        double* __restrict rest) {
  for (Index a = 0; a < kSide; ++a) {
    for (Index b = 0; b < width; ++b) rest[a * width + b] -= u[a] * v[b];
  }
}

// Of rough logarithms, in 256ths.
struct Sums {
  std::int64_t witnesses = 0, errors = 0, last_places = 0;
};

FARSOLVE_VECTORIZED Sums sum_logarithms(const double* rest, const double* last_places, Index count) {
  std::int64_t witnesses = 0, errors = 0, places = 0;
  for (Index s = 0; s < count; ++s) {
    const Word counts = -Word(bits_of(last_places[s]) != 0);
    errors += std::int64_t(bits_of(std::abs(rest[s]) + last_places[s]) << 1 >> 45 & counts);
    places += std::int64_t(bits_of(last_places[s]) << 1 >> 45), witnesses -= std::int64_t(counts);
  }
  return {witnesses, errors, places};
}

}  // namespace

FARSOLVE_VECTORIZED Index place_of_largest(const double* x, Index count) {
  std::int64_t best = 0;
  for (Index j = 0; j < count; ++j)
    best = std::max(best, std::int64_t(bits_of(x[j]) & 0x7fffffffffff0000) | j);
  return best & 0xffff;
}

Sample::Sample(ConstTile tile)
    : parts_(tile.shape.parts),
      width_(kSide * parts_),
      rows_(spread_over(tile.shape.rows, 7919)),
      cols_(spread_over(tile.shape.cols, 6151)) {
  find_scales(tile);
  Word used = Word(1) << 40;
  double* next = rest_.data();
  for (const Index i : rows_) {
    for (const Index j : cols_) {
      for (Index part = 0; part < parts_; ++part, ++next) {
        *next = tile[i][j * parts_ + part] * two_to(-row_scales_[i] - col_scales_[j]);
        used |= bits_of(*next);
      }
    }
  }
  const Index count = kSide * width_;
  const double precision = two_to(std::countr_zero(used) - 53);
  for (Index s = 0; s < count; ++s) last_places_[s] = std::abs(rest_[s]) * precision;
  share_not_zero_ = 1 - double(std::count(rest_.data(), next, 0.0)) / double(count);
}

void Sample::find_scales(ConstTile tile) {
  std::vector<double> sums(tile.shape.row_numbers());
  for (const Index i : rows_) add_moduli(tile[i], std::ssize(sums), sums.data());
  for (Index j = 0; parts_ == 2 && j < tile.shape.cols; ++j) sums[j] = (sums[2 * j] + sums[2 * j + 1]) / 2;
  sums.resize(tile.shape.cols);
  col_scales_ = scales_of(sums);

  constexpr Index kEvery = 4;  // a column costs a cache miss in each row
  sums.assign(tile.shape.rows, 0);
  for (Index i = 0; i < tile.shape.rows; ++i) {
    for (Index s = 0; s < kSide; s += kEvery) {
      const double* const entry = tile[i] + cols_[s] * parts_;
      sums[i] +=
          (std::abs(entry[0]) + std::abs(entry[parts_ - 1])) * (kEvery / 2) * two_to(-col_scales_[cols_[s]]);
    }
  }
  row_scales_ = scales_of(sums);
}

Sample::Largest Sample::largest() const {
  const Index place = place_of_largest(rest_.data(), kSide * width_);
  return {rows_[place / width_], std::abs(rest_[place])};
}

void Sample::subtract(const double* u, const double* v, Index pivot_row, Index pivot_col) {
  alignas(64) double own_u[kSide], own_v[2 * kSide];
  for (Index s = 0; s < kSide; ++s) {
    own_u[s] = u[rows_[s] * parts_];
    own_v[s * parts_] = v[cols_[s] * parts_], own_v[(s + 1) * parts_ - 1] = v[(cols_[s] + 1) * parts_ - 1];
  }
  subtract_outer(own_u, own_v, width_, rest_.data());
  if (parts_ == 2) {  // Im u · (i·v)
    for (Index s = 0; s < kSide; ++s)
      own_u[s] = u[2 * rows_[s] + 1], own_v[2 * s] = -v[2 * cols_[s] + 1], own_v[2 * s + 1] = v[2 * cols_[s]];
    subtract_outer(own_u, own_v, width_, rest_.data());
  }
  for (Index s = 0; s < kSide; ++s) {
    if (rows_[s] == pivot_row) std::fill_n(&last_places_[s * width_], width_, 0);
    for (Index a = 0; cols_[s] == pivot_col && a < kSide; ++a)
      std::fill_n(&last_places_[a * width_ + s * parts_], parts_, 0);
  }
}

Sample::Error Sample::error() const {
  const Sums sums = sum_logarithms(rest_.data(), last_places_.data(), kSide * width_);
  const double per_bit = 256.0 * double(std::max<Index>(sums.witnesses, 1));
  return {sums.witnesses, double(sums.errors) / per_bit - kExponentBias,
          double(sums.errors - sums.last_places) / per_bit};
}

}  // namespace farsolve::codec
