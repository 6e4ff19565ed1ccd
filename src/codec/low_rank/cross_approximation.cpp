#include "codec/low_rank/cross_approximation.hpp"

#include <cmath>
#include <complex>
#include <utility>

#include "codec/low_rank/sample.hpp"
#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr double kPriceOfTerm = 0.01;     // the bits for each number that one more real term must gain
constexpr double kBitsOverError = 2;      // of a residual's code, beyond the log₂ of its error
constexpr double kWorthAnotherRow = 1.2;  // times the pivot
constexpr Index kFewestWitnesses = 16;

FARSOLVE_VECTORIZED void scaled_copy(const double* __restrict from, const double* __restrict scales,
                                     double scale, Index count, double* __restrict to) {
  for (Index j = 0; j < count; ++j) to[j] = from[j] * scales[j] * scale;
}

FARSOLVE_VECTORIZED void divide(double* x, Index count, Index parts, std::complex<double> pivot) {
  if (parts == 1) {
    for (Index i = 0; i < count; ++i) x[i] /= pivot.real();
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
        vectors(room.reserve(most * stride)),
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

// Gaussian elimination that computes only the rows and columns of its pivots.
class Crosses {
 public:
  Crosses(const Kernels& kernels, ConstTile tile, const Scales& scales, Sample& sample, Scratch<double>& left,
          Scratch<double>& right)
      : u(scales.rows, tile.shape.parts, highest_rank(tile.shape), left),
        v(scales.cols, tile.shape.parts, highest_rank(tile.shape), right),
        kernels_(kernels),
        tile_(tile),
        sample_(sample),
        next_row_(sample.middle_row()),
        weights_(highest_rank(tile.shape) * tile.shape.parts) {}

  // False if there is no usable pivot.
  bool add_term() {
    const Index l = rank();
    Index i = next_row_, j = compute_row(i);
    if (const Sample::Largest worst = sample_.largest(); worst.size > v.size(l, j))
      j = compute_row(i = worst.row);
    compute_column(j);
    // Half a rook's move.
    if (const Index better = u.largest(l); u.size(l, better) > kWorthAnotherRow * u.size(l, i))
      compute_row(i = better);
    const double size = std::abs(v.entry(l, j));
    if (!(size > 1e-30 && size < 1e30)) return false;
    divide(u[l], u.count, u.parts, v.entry(l, j));
    sample_.subtract(u[l], v[l], i, j);
    log_pivots_.push_back(rough_log2(size));

    double* const at_pivot = u[l] + i * u.parts;
    const double kept = std::exchange(*at_pivot, 0);
    next_row_ = u.largest(l), *at_pivot = kept;
    return true;
  }

  Index rank() const { return std::ssize(log_pivots_); }

  // For each number of the tile, if the factors are rounded to that noise.
  double factor_bits(double noise) const {
    double bits = 0;
    for (const double log_pivot : log_pivots_) bits += std::max(0.0, log_pivot - noise);
    return bits * double(u.count + v.count) / double(tile_.shape.numbers());
  }

  Side u, v;

 private:
  // Returns the column of its largest entry.
  Index compute_row(Index i) {
    scaled_copy(tile_[i], v.unscale.data(), u.unscale[i * u.parts], v.count, v[rank()]);
    subtract_terms(v, u, i);
    return v.largest(rank());
  }

  void compute_column(Index j) {
    double* const column = u[rank()];
    const double *const top = tile_.data + j * v.parts, scale = v.unscale[j * v.parts];
    if (u.parts == 1) {
      for (Index i = 0; i < u.count; ++i) column[i] = top[i * tile_.stride] * scale * u.unscale[i];
    } else {
      for (Index i = 0; i < u.count; ++i)
        column[i] = top[i / 2 * tile_.stride + i % 2] * scale * u.unscale[i];
    }
    subtract_terms(u, v, j);
  }

  void subtract_terms(const Side& own, const Side& other, Index place) {
    const Index parts = own.parts;
    for (Index l = 0; l < rank(); ++l) {
      weights_[l * parts] = other[l][place * parts];
      weights_[(l + 1) * parts - 1] = other[l][(place + 1) * parts - 1];
    }
    std::fill(own[rank()] + own.count, own[rank()] + own.padded, 0);
    kernels_.subtract(rank(), parts, weights_.data(), own.vectors, own.stride, own.padded, own[rank()]);
  }

  const Kernels& kernels_;
  const ConstTile tile_;
  Sample& sample_;
  Index next_row_;
  std::vector<double> weights_, log_pivots_;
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
