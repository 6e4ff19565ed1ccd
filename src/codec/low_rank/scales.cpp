#include "codec/low_rank/scales.hpp"

#include <algorithm>
#include <cmath>

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kFirstRows = 16;  // which give the columns' scales for a start

Small scale_of(double mean) {
  return Small(
      std::clamp<std::int64_t>(biased_exponent(mean) - kExponentBias, -kLargestScale, kLargestScale));
}

// A column of zeros gets the largest.
std::vector<Small> scales_of_columns(const std::vector<double>& sums, Index parts, Index rows) {
  std::vector<Small> scales(sums.size() / parts);
  const double largest = std::ranges::max(sums), per_number = 0.5 / double(rows);
  for (Index j = 0; j < std::ssize(scales) && largest != 0; ++j) {
    const double sum = sums[j * parts] + sums[(j + 1) * parts - 1];
    scales[j] = scale_of((sum > 0 ? sum : largest) * per_number);
  }
  return scales;
}

FARSOLVE_VECTORIZED void add_moduli(const double* __restrict x, double weight, Index count, Index ahead,
                                    double* __restrict sums) {
  constexpr Index kLine = 8;
  for (Index j = 0; j < count; j += kLine) __builtin_prefetch(x + ahead + j, 0, 2);
  for (Index j = 0; j < count; ++j) sums[j] += std::abs(x[j]) * weight;
}

FARSOLVE_VECTORIZED double sum_moduli(const double* x, const double* weights, Index count) {
  // Four vectors, so that no addition waits for the last.
  const Index quarter = count / 32 * 8;
  const auto term = [&](Index j) { return std::abs(x[j]) * weights[j]; };
  double sum = 0;
#pragma omp simd reduction(+ : sum)
  for (Index j = 0; j < quarter; ++j)
    sum += (term(j) + term(j + quarter)) + (term(j + 2 * quarter) + term(j + 3 * quarter));
  for (Index j = 4 * quarter; j < count; ++j) sum += term(j);
  return sum;
}

}  // namespace

Scales scales_of(ConstTile tile) {
  const auto [rows, cols, parts] = tile.shape;
  const Index count = cols * parts;
  std::vector<double> sums(count), weights(count);
  for (Index s = 0; s < kFirstRows; ++s)
    add_moduli(tile[(s * rows / kFirstRows + s % 3) % rows], 1, count, 0, sums.data());
  Scales scales{std::vector<Small>(rows), scales_of_columns(sums, parts, kFirstRows)};
  for (Index j = 0; j < count; ++j) weights[j] = two_to(-scales.cols[parts == 1 ? j : j / 2]) / double(count);

  std::ranges::fill(sums, 0);
  for (Index i = 0; i < rows; ++i) {
    const double mean = sum_moduli(tile[i], weights.data(), count);
    scales.rows[i] = mean == 0 ? 0 : scale_of(mean);
    add_moduli(tile[i], two_to(-scales.rows[i]), count, i + 2 < rows ? 2 * tile.stride : 0, sums.data());
  }
  scales.cols = scales_of_columns(sums, parts, rows);
  return scales;
}

}  // namespace farsolve::codec
