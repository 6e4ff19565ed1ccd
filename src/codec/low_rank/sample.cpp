#include "codec/low_rank/sample.hpp"

#include <algorithm>
#include <cmath>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kSide = Sample::kSide;
constexpr Index kBitsOfMiss = 10;  // for its sign and exponent

// One from each of kSide equal ranges, off any period that the unknowns may have.
std::array<Index, kSide> spread_over(Index count, Index prime) {
  std::array<Index, kSide> places;
  for (Index s = 0; s < kSide; ++s) places[s] = (s * count + s * prime % count) / kSide;
  return places;
}

FARSOLVE_VECTORIZED void subtract_outer(const double* __restrict u, const double* __restrict v, Index width,
                                        double* __restrict rest) {
  for (Index a = 0; a < kSide; ++a) {
    for (Index b = 0; b < width; ++b) rest[a * width + b] -= u[a] * v[b];
  }
}

FARSOLVE_VECTORIZED void largest_of_rows(const double* __restrict rest, Index width,
                                         double* __restrict largest) {
  for (Index a = 0; a < kSide; ++a) {
    std::int64_t own = 0;  // by their bits, which vectorizes
    for (Index first = 0; first < width; first += kSide) {
      for (Index b = 0; b < kSide; ++b)
        own = std::max(own, std::int64_t(bits_of(rest[a * width + first + b]) & ~kSignBit));
    }
    largest[a] = std::bit_cast<double>(own);
  }
}

// Of rough logarithms, in 256ths.
struct Sums {
  std::int64_t witnesses = 0, errors = 0, last_places = 0;
  std::int64_t misses = 0;  // a count: errors as large as their numbers
};

FARSOLVE_VECTORIZED Sums sum_logarithms(const double* rest, const double* last_places, Index count) {
  std::int64_t witnesses = 0, errors = 0, places = 0, misses = 0;
  for (Index s = 0; s < count; ++s) {
    const Word counts = -Word(bits_of(last_places[s]) != 0);
    const auto error = std::int64_t(bits_of(std::abs(rest[s]) + last_places[s]) << 1 >> 45 & counts);
    const auto place = std::int64_t(bits_of(last_places[s]) << 1 >> 45);
    errors += error, places += place, witnesses -= std::int64_t(counts),
        misses += error - place > 256 * kFractionBits;
  }
  return {witnesses, errors, places, misses};
}

}  // namespace

FARSOLVE_VECTORIZED Index place_of_largest(const double* x, Index count) {
  std::int64_t best = 0;
  const auto key = [&](Index j) { return std::int64_t(bits_of(x[j]) & 0x7fffffffffff0000) | j; };
  // Four at a time, since AVX2 takes two steps for a maximum, and each waits for the last.
  const Index quarter = count / 32 * 8;
  for (Index j = 0; j < quarter; ++j) {
    const std::int64_t a = key(j), b = key(j + quarter), c = key(j + 2 * quarter), d = key(j + 3 * quarter);
    best = std::max(best, std::max(std::max(a, b), std::max(c, d)));
  }
  for (Index j = 4 * quarter; j < count; ++j) best = std::max(best, key(j));
  return best & 0xffff;
}

Sample::Sample(ConstTile tile, const Scales& scales)
    : parts_(tile.shape.parts),
      width_(kSide * parts_),
      rows_(spread_over(tile.shape.rows, 7919)),
      cols_(spread_over(tile.shape.cols, 6151)) {
  Word used = Word(1) << 40;
  double* next = rest_.data();
  for (const Index i : rows_) {
    for (const Index j : cols_) {
      for (Index part = 0; part < parts_; ++part, ++next) {
        *next = tile[i][j * parts_ + part] * two_to(-scales.rows[i] - scales.cols[j]);
        used |= bits_of(*next);
      }
    }
  }
  const Index count = kSide * width_;
  const double precision = two_to(std::countr_zero(used) - 53);
  for (Index s = 0; s < count; ++s) last_places_[s] = std::abs(rest_[s]) * precision;
  share_not_zero_ = 1 - double(std::count(rest_.data(), next, 0.0)) / double(count);
}

std::array<Index, kSide> Sample::worst_rows(Index count) const {
  std::array<double, kSide> errors;
  largest_of_rows(rest_.data(), width_, errors.data());
  std::array<Index, kSide> rows = {};
  for (Index k = 0; k < count; ++k) {
    const Index worst = place_of_largest(errors.data(), kSide);
    rows[k] = rows_[worst], errors[worst] = 0;
  }
  return rows;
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
          double(sums.errors - sums.last_places + 256 * kBitsOfMiss * sums.misses) / per_bit};
}

}  // namespace farsolve::codec
