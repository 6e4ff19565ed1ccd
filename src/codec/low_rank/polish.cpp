#include "codec/low_rank/polish.hpp"

#include <cmath>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

// An error of more than 2^this times the noise would drag the fit away from all the other entries.
constexpr int kOutlierExponent = 12;
constexpr double kRidge = 1e-10;
constexpr Index kNoiseRows = 13;  // one in so many tells the noise

Tile padded_tile(Shape shape, Scratch<double>& room) {
  const Index stride = round_up(shape.row_numbers(), kRun) + 8;
  return {room.reserve(shape.rows * stride), shape, stride};
}

FARSOLVE_VECTORIZED void scaled_errors(const double* __restrict entries, const double* __restrict predicted,
                                       const double* __restrict scales, double scale, Index count,
                                       double* __restrict errors) {
  const int limit = kExponentBias + kOutlierExponent;
  for (Index j = 0; j < count; ++j) {
    const double error = (entries[j] - predicted[j]) * scales[j] * scale;
    errors[j] = std::bit_cast<double>(bits_of(error) & -Word(biased_exponent(error) < limit));
  }
}

FARSOLVE_VECTORIZED void add_multiple(const double* __restrict x, double factor, Index count,
                                      double* __restrict to) {
  for (Index j = 0; j < count; ++j) to[j] += factor * x[j];
}

FARSOLVE_VECTORIZED void scale(double* x, double factor, Index count) {
  for (Index j = 0; j < count; ++j) x[j] *= factor;
}

template <Index kParts>
void transpose(ConstTile from, Tile to) {
  constexpr Index kBand = 8;  // rows at once, so that each cache line is used whole
  for (Index first = 0; first < from.shape.rows; first += kBand) {
    const Index end = std::min(first + kBand, from.shape.rows);
    for (Index j = 0; j < from.shape.cols; ++j) {
      for (Index i = first; i < end; ++i)
        std::memcpy(to[j] + i * kParts, from[i] + j * kParts, kParts * sizeof(double));
    }
  }
}

// The mean log₂ of some errors that are not zero.
double noise_of(ConstTile errors) {
  double sum = 0, count = 1e-9;
  for (Index i = 0; i < errors.shape.rows; i += kNoiseRows) {
    for (Index j = i % 5; j < errors.shape.row_numbers(); j += 5) {
      if (errors[i][j] != 0) sum += rough_log2(std::abs(errors[i][j]) + 0x1p-4), ++count;
    }
  }
  return sum / count;
}

// G = Cᵀ·C, by rows, in place. The upper triangle becomes C and the lower one Cᵀ. False unless G is definite.
bool cholesky(Tile gram) {
  const Index n = gram.shape.rows;
  for (Index k = 0; k < n; ++k) {
    gram[k][k] *= 1 + kRidge;
    for (Index l = 0; l < k; ++l)
      add_multiple(gram[l] + k, -gram[l][k], n - k, gram[k] + k), gram[k][l] = gram[l][k];
    if (!(gram[k][k] > 1e-200 && gram[k][k] < 1e200)) return false;
    scale(gram[k] + k, 1 / std::sqrt(gram[k][k]), n - k);
  }
  return true;
}

// x[k] ← (x[k] − Σ weight(k, l) · x[l], for l < k) / divisor(k), for one row after another.
void eliminate(const Kernels& kernels, Tile x, const auto& weight, const auto& divisor) {
  const Index n = x.shape.rows, padded = round_up(x.shape.cols, kRun);
  std::vector<double> weights(n * kBundle);
  for (Index k = 0, done = 0; k < n; ++k) {
    if (k % kBundle == 0) done = k + kBundle <= n ? k : 0;
    if (done == k) {
      for (Index at = 0; at < k * kBundle; ++at) weights[at] = -weight(k + at % kBundle, at / kBundle);
      kernels.add_to_bundle(k, 1, weights.data(), x[0], x.stride, padded, x[k]);
    }
    for (Index l = done; l < k; ++l) weights[l - done] = weight(k, l);
    kernels.subtract(k - done, 1, weights.data(), x[done], x.stride, padded, x[k]);
    scale(x[k], 1 / divisor(k), padded);
  }
}

// X ← (Cᵀ·C)⁻¹·X
void substitute(const Kernels& kernels, ConstTile c, Tile x) {
  const Index last = x.shape.rows - 1;
  eliminate(
      kernels, x, [&](Index k, Index l) { return c[k][l]; }, [&](Index k) { return c[k][k]; });
  eliminate(
      kernels, {x[last], x.shape, -x.stride}, [&](Index k, Index l) { return c[last - k][last - l]; },
      [&](Index k) { return c[last - k][last - k]; });
}

}  // namespace

void Polisher::polish(ConstTile tile, Approximation& approximation) {
  Factors& factors = approximation.factors;
  const Index parts = tile.shape.parts;
  orthogonalise(factors.rank, parts, factors.left, factors.right);
  orthogonalise(factors.rank, parts, factors.right, factors.left);
  const double unit = two_to(std::int64_t(approximation.noise));
  const Tile residual = residual_of(tile, approximation);
  const double noise_before = noise_of(residual);
  refit(residual, 1, factors.right, unit, factors.left);
  const Tile turned = padded_tile({tile.shape.cols, tile.shape.rows, tile.shape.parts}, transposed_);
  (tile.shape.parts == 1 ? transpose<1> : transpose<2>)(residual, turned);
  refit(turned, kNoiseRows, factors.left, unit, factors.right);
  // Finer steps cost bits in the factors, so they follow only half the way.
  approximation.noise += std::clamp(noise_of(turned) - noise_before, -4.0, 0.0) / 2;
}

// A complex vector v counts as two real ones, v and i·v.
Tile Polisher::basis_of(Index rank, Index parts, const std::vector<double>& vectors) {
  const Index count = std::ssize(vectors) / rank;
  const Tile basis = padded_tile({rank * parts, count}, basis_);
  for (Index t = 0; t < rank * parts; t += parts) {
    std::copy_n(&vectors[t / parts * count], count, basis[t]);
    for (Index j = 0; parts == 2 && j < count; j += 2)
      basis[t + 1][j] = -basis[t][j + 1], basis[t + 1][j + 1] = basis[t][j];
  }
  return basis;
}

// With own = L·Q, where L is unit lower triangular and the rows of Q are orthogonal: own ← Q, partners ←
// Lᵀ·partners.
void Polisher::orthogonalise(Index rank, Index parts, std::vector<double>& own,
                             std::vector<double>& partners) {
  const Index depth = rank * parts, count = std::ssize(own) / rank, length = std::ssize(partners) / depth;
  const Tile basis = basis_of(rank, parts, own), gram = padded_tile({depth, depth}, gram_);
  products_.multiply(basis, transposed(basis), gram);
  if (!cholesky(gram)) return;
  for (Index s = 0; s < depth; ++s)
    scale(gram[s] + s, 1 / gram[s][s], depth - s), std::fill_n(gram[s], s, 0);  // now it is Lᵀ
  eliminate(
      kernels_, basis, [&](Index t, Index s) { return gram[s][t]; }, [](Index) { return 1.0; });
  for (Index l = 0; l < rank; ++l) std::copy_n(basis[l * parts], count, &own[l * count]);

  const Tile before = padded_tile({depth, length}, basis_), after = padded_tile({depth, length}, weights_);
  for (Index t = 0; t < depth; ++t) {
    const double* const from = &partners[t / parts * length * parts + t % parts];
    for (Index i = 0; i < length; ++i) before[t][i] = from[i * parts];
  }
  products_.multiply(gram, before, after);
  for (Index t = 0; t < depth; ++t) {
    double* const to = &partners[t / parts * length * parts + t % parts];
    for (Index i = 0; i < length; ++i) to[i * parts] = after[t][i];
  }
}

// Without the scales, and in units of the noise.
Tile Polisher::residual_of(ConstTile tile, const Approximation& approximation) {
  const Factors& factors = approximation.factors;
  const Tile residual = padded_tile(tile.shape, residual_);
  const double per_unit = two_to(-std::int64_t(approximation.noise));
  std::vector<double> scales(factors.v_numbers());
  for (Index j = 0; j < std::ssize(scales); ++j)
    scales[j] = two_to(-factors.scales.cols[j / tile.shape.parts]);
  prediction_.start(factors);
  for (Index i = 0; i < tile.shape.rows; ++i) {
    scaled_errors(tile[i], prediction_.row(i), scales.data(), per_unit * two_to(-factors.scales.rows[i]),
                  std::ssize(scales), residual[i]);
  }
  return residual;
}

// Fits each row of the residual by the fixed vectors, and moves the fit from there to their partners.
// Only one row in `every` of the residual is brought up
// to date.
void Polisher::refit(Tile residual, Index every, const std::vector<double>& fixed, double unit,
                     std::vector<double>& corrected) {
  const Index parts = residual.shape.parts, rows = residual.shape.rows, count = residual.shape.row_numbers();
  const Index depth = std::ssize(fixed) / count * parts;
  const Tile basis = basis_of(depth / parts, parts, fixed), gram = padded_tile({depth, depth}, gram_);
  const Tile weights = padded_tile({depth, rows}, weights_);
  products_.multiply(basis, transposed(basis), gram);
  if (!cholesky(gram)) return;
  products_.multiply(basis, transposed(residual), weights);
  substitute(kernels_, gram, weights);
  const Index kept_rows = ceil_div(rows, every);
  products_.subtract({weights.data, kept_rows, depth, every, weights.stride}, basis,
                     {residual.data, {kept_rows, count}, every * residual.stride});
  for (Index t = 0; t < depth; ++t) {
    double* const to = &corrected[t / parts * rows * parts + t % parts];
    for (Index i = 0; i < rows; ++i) to[i * parts] += unit * weights[t][i];
  }
}

}  // namespace farsolve::codec
