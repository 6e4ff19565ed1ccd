#include "codec/low_rank/cross_approximation.hpp"

#include <cmath>
#include <complex>
#include <cstring>
#include <utility>

#include "codec/low_rank/sample.hpp"
#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr double kPriceOfTerm = 0.01;  // the bits for each number that one more real term must gain
constexpr double kBitsOverError = 2;   // of a residual's code, beyond the log₂ of its error
constexpr double kLeastPivot = 0.1;    // of the first in its bundle
constexpr double kFarFromDone = 16;    // bits of residual, above which only whole bundles are judged
constexpr Index kFewestWitnesses = 16;

FARSOLVE_VECTORIZED void scaled_copy(const double* __restrict from, const double* __restrict scales,
                                     double scale, Index count, double* __restrict to) {
  for (Index j = 0; j < count; ++j) to[j] = from[j] * scales[j] * scale;
}

FARSOLVE_VECTORIZED void rescale(double* __restrict x, const double* __restrict scales, double scale,
                                 Index count) {
  for (Index j = 0; j < count; ++j) x[j] = x[j] * scale * scales[j];
}

template <Index kParts>
void gather_columns(ConstTile tile, std::array<Index, kBundle> cols, double* to, Index stride) {
  for (Index i = 0; i < tile.shape.rows; ++i) {
#pragma GCC unroll 4
    for (Index b = 0; b < kBundle; ++b)
      std::memcpy(to + b * stride + i * kParts, tile[i] + cols[b] * kParts, kParts * sizeof(double));
  }
}

template <Index kParts>
void gather_weights(const double* vectors, Index stride, Index rank, std::array<Index, kBundle> places,
                    double* __restrict to) {
  for (Index l = 0; l < rank; ++l) {
#pragma GCC unroll 8
    for (Index k = 0; k < kBundle * kParts; ++k)
      *to++ = -vectors[l * stride + places[k / kParts] * kParts + k % kParts];
  }
}

FARSOLVE_VECTORIZED void divide(double* x, Index count, Index parts, std::complex<double> pivot) {
  if (parts == 1) {
    const double inverse = 1 / pivot.real();
    for (Index i = 0; i < count; ++i) x[i] *= inverse;
    return;
  }
  const double re = pivot.real() / std::norm(pivot), im = -pivot.imag() / std::norm(pivot);
  for (Index i = 0; i < count; i += 2) {
    const double a = x[i], b = x[i + 1];
    x[i] = a * re - b * im, x[i + 1] = a * im + b * re;
  }
}

// The vectors of one factor, while they are found.
struct Side {
  Side(const std::vector<Small>& scales, Index parts, Index most, Scratch<double>& room)
      : parts(parts),
        count(std::ssize(scales) * parts),
        padded(round_up(count, kRun)),
        stride(padded + 8),  // not a power of two, which would crowd a few sets of the cache
        vectors(room.reserve((most + kBundle) * stride)),
        unscale(count) {
    for (Index i = 0; i < count; ++i) unscale[i] = two_to(-scales[parts == 1 ? i : i / 2]);
  }

  double* operator[](Index l) const { return vectors + l * stride; }
  Index largest(Index l) const { return place_of_largest((*this)[l], count) / parts; }
  std::complex<double> entry(Index l, Index i) const {
    return {(*this)[l][i * parts], parts == 2 ? (*this)[l][2 * i + 1] : 0};
  }
  double size(Index l, Index i) const {
    return std::max(std::abs(entry(l, i).real()), std::abs(entry(l, i).imag()));
  }
  std::vector<double> first(Index rank) const {
    std::vector<double> all;
    all.reserve(rank * count);
    for (Index l = 0; l < rank; ++l) all.insert(all.end(), (*this)[l], (*this)[l] + count);
    return all;
  }

  const Index parts, count, padded, stride;
  double* const vectors;
  std::vector<double> unscale;
};

// Gaussian elimination that computes only the rows and columns of its pivots. Each costs a pass over all the
// vectors so far, which outgrow the cache. So they come in bundles (journal/4380).
class Crosses {
 public:
  Crosses(const Kernels& kernels, ConstTile tile, const Scales& scales, Sample& sample, Scratch<double>& left,
          Scratch<double>& right)
      : u(scales.rows, tile.shape.parts, highest_rank(tile.shape), left),
        v(scales.cols, tile.shape.parts, highest_rank(tile.shape), right),
        kernels_(kernels),
        tile_(tile),
        sample_(sample),
        weights_(highest_rank(tile.shape) * kBundle * tile.shape.parts) {}

  // False if there is no usable pivot.
  bool add_term() {
    if (!is_within_bundle()) find_bundle();
    if (!is_within_bundle()) return false;
    const Pivot& pivot = pivots_[rank_];
    sample_.subtract(u[rank_], v[rank_], pivot.row, pivot.col), ++rank_;
    return true;
  }

  Index rank() const { return rank_; }
  bool is_within_bundle() const { return rank_ < std::ssize(pivots_); }

  // For each number of the tile, if the factors are rounded to that noise.
  double factor_bits(double noise) const {
    double bits = 0;
    for (Index l = 0; l < rank_; ++l) bits += std::max(0.0, pivots_[l].log_size - noise);
    return bits * double(u.count + v.count) / double(tile_.shape.numbers());
  }

  Side u, v;

 private:
  using Places = std::array<Index, kBundle>;
  struct Pivot {
    Index row, col;
    double log_size;
  };

  // Some rows with large errors tell the columns, and those tell the rows.
  void find_bundle() {
    Places rows, cols = {};
    std::ranges::copy_n(sample_.worst_rows(kBundle).begin(), kBundle, rows.begin());
    compute_rows(rows);
    if (eliminate(v, rows, cols) == 0) return;
    compute_columns(cols);
    const Index count = eliminate(u, cols, rows);
    compute_rows(rows);
    for (Index b = 0, l = rank_; b < count; ++b, ++l) {
      for (Index k = rank_; k < l; ++k) subtract(v, u.entry(k, rows[b]), k, l);
      const double size = std::abs(v.entry(l, cols[b]));
      if (!is_usable(size)) return;
      pivots_.push_back({rows[b], cols[b], rough_log2(size)});
    }
  }

  static bool is_usable(double size) { return size > 1e-30 && size < 1e30; }

  // With complete pivoting, of the bundle that is at `places`. Each vector is divided by its pivot. Returns
  // how many pivots are worth a term, which come first.
  Index eliminate(const Side& side, Places& places, Places& pivots) const {
    double least = 0;
    for (Index b = 0, l = rank_; b < kBundle; ++b, ++l) {
      Index best = b;
      for (Index c = b; c < kBundle; ++c) {
        pivots[c] = side.largest(rank_ + c);
        if (side.size(rank_ + c, pivots[c]) > side.size(rank_ + best, pivots[best])) best = c;
      }
      const double size = side.size(rank_ + best, pivots[best]);
      if (!is_usable(size) || size < least) return b;
      if (b == 0) least = kLeastPivot * size;
      if (best != b) std::swap_ranges(side[l], side[l] + side.count, side[rank_ + best]);
      std::swap(places[b], places[best]), std::swap(pivots[b], pivots[best]);
      divide(side[l], side.count, side.parts, side.entry(l, pivots[b]));
      for (Index k = l + 1; k < rank_ + kBundle; ++k) subtract(side, side.entry(k, pivots[b]), l, k);
    }
    return kBundle;
  }

  // side[from] −= factor · side[term]
  void subtract(const Side& side, std::complex<double> factor, Index term, Index from) const {
    const double weights[] = {factor.real(), factor.imag()};
    kernels_.subtract(1, side.parts, weights, side[term], side.stride, side.padded, side[from]);
  }

  void compute_rows(const Places& rows) {
    for (Index b = 0; b < kBundle; ++b)
      scaled_copy(tile_[rows[b]], v.unscale.data(), u.unscale[rows[b] * u.parts], v.count, v[rank_ + b]);
    subtract_terms(v, u, rows);
  }

  void compute_columns(const Places& cols) {
    (u.parts == 1 ? gather_columns<1> : gather_columns<2>)(tile_, cols, u[rank_], u.stride);
    for (Index b = 0; b < kBundle; ++b)
      rescale(u[rank_ + b], u.unscale.data(), v.unscale[cols[b] * v.parts], u.count);
    subtract_terms(u, v, cols);
  }

  void subtract_terms(const Side& own, const Side& other, const Places& places) {
    const Index parts = own.parts;
    (parts == 1 ? gather_weights<1> : gather_weights<2>)(other[0], other.stride, rank_, places,
                                                         weights_.data());
    for (Index l = rank_; l < rank_ + kBundle; ++l) std::fill(own[l] + own.count, own[l] + own.padded, 0);
    kernels_.add_to_bundle(rank_, parts, weights_.data(), own.vectors, own.stride, own.padded, own[rank_]);
  }

  const Kernels& kernels_;
  const ConstTile tile_;
  Sample& sample_;
  std::vector<double> weights_;
  std::vector<Pivot> pivots_;  // also of the terms that have been found, and not yet added
  Index rank_ = 0;
};

// At first the error may not fall at all. With zeros it falls in one block of the tile after another.
Index rank_to_give_up(const Approximation& best) {
  const Index rank = best.factors.rank;
  const Index patience = best.residual_bits > 24 ? 32 : best.residual_bits > 7 || best.has_zeros ? 16 : 4;
  return std::min(rank + rank / 8 + patience, highest_rank(best.factors.shape));
}

}  // namespace

Approximation CrossApproximator::approximate(ConstTile tile) {
  Approximation best{.factors = {tile.shape, 0, scales_of(tile)}};
  Sample sample(tile, best.factors.scales);
  const double share = sample.share_not_zero();
  best.has_zeros = share < 1;
  best.cost = best.residual_bits = 64 * share;
  if (share == 0) return best;

  Crosses crosses(kernels_, tile, best.factors.scales, sample, left_, right_);
  while (crosses.rank() < rank_to_give_up(best) && crosses.add_term()) {
    if (crosses.is_within_bundle() && best.factors.rank > 0 && best.residual_bits > kFarFromDone * share)
      continue;
    const Sample::Error error = sample.error();
    if (error.witnesses < kFewestWitnesses && best.factors.rank > 0) break;
    const double factor_bits = crosses.factor_bits(error.noise),
                 residual_bits = share * (error.bits + kBitsOverError);
    const double cost =
        factor_bits + residual_bits + kPriceOfTerm * double(crosses.rank() * tile.shape.parts);
    if (cost >= best.cost) continue;
    best.factors.rank = crosses.rank(), best.noise = error.noise;
    best.factor_bits = factor_bits, best.residual_bits = residual_bits, best.cost = cost;
  }
  best.factors.left = crosses.u.first(best.factors.rank),
  best.factors.right = crosses.v.first(best.factors.rank);
  return best;
}

}  // namespace farsolve::codec
