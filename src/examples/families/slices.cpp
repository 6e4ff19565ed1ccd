// Matrices in which most workers' slices of a panel hold nothing worth proposing.

#include <algorithm>

#include "examples/families/families.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples {
namespace {

constexpr Index kBlock = 24;

// Adds row k of a block-diagonal matrix with random blocks.
void add_block_row(Noise entries, Index k, Row row) {
  const Index first = k - k % kBlock;
  const Index end = std::min(first + kBlock, std::ssize(row));
  for (Index j = first; j < end; ++j) row[j] += entries.uniform(j);
}

std::unique_ptr<Example> zero_slices(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) { add_block_row(noise.branch(i), n - 1 - i, row); });
}

// Schur complements keep this form, so the slices of every panel have rank two.
std::unique_ptr<Example> deficient_slices(Index n, Noise noise) {
  const std::vector<double> u = noise.branch(n).vector(n);
  const std::vector<double> v = noise.branch(n + 1).vector(n);
  return with_random_rhs(n, noise, [=](Index i, Row row) {
    for (Index j = 0; j < n; ++j) row[j] = u[i] * v[j] + v[i] * u[j];
    add_block_row(noise.branch(i), n - 1 - i, row);
  });
}

// Row i has the one good pivot of `column`. Any other would cost eight digits.
void fill_lone_pivot(Noise entries, Index column, Row row) {
  entries.fill(row);
  for (double& entry : row) entry *= 1e-8;
  row[column] = 1;
}

std::unique_ptr<Example> clustered_pivots(Index n, Noise noise) {
  return with_random_rhs(n, noise,
                         [=](Index i, Row row) { fill_lone_pivot(noise.branch(i), n - 1 - i, row); });
}

// Rows dealt in turn to 2, 4, 8 or 16 workers would leave each panel's pivots with one of them.
std::unique_ptr<Example> strided_pivots(Index n, Noise noise) {
  constexpr Index kStride = 16;
  return with_random_rhs(n, noise, [=](Index i, Row row) {
    const Index lane = i % kStride;
    const Index rows_in_earlier_lanes = lane * (n / kStride) + std::min(lane, n % kStride);
    fill_lone_pivot(noise.branch(i), rows_in_earlier_lanes + i / kStride, row);
  });
}

std::unique_ptr<Example> twin_rows(Index n, Noise noise) {
  return with_random_solution(n, noise, [=](Index i, Row row) {
    const Noise shared = noise.branch(n + i % ceil_div(n, 2));
    const Noise own = noise.branch(i);
    for (Index j = 0; j < n; ++j) row[j] = shared.uniform(j) + 1e-6 * own.uniform(j);
  });
}

constexpr Family kFamilies[] = {
    {"zero-slices", "small blocks on the antidiagonal, so that most slices are zero", Nature::regular,
     zero_slices},
    {"deficient-slices", "small blocks on the antidiagonal of a matrix of rank two", Nature::regular,
     deficient_slices},
    {"clustered-pivots", "a panel's only good pivots lie in neighbouring rows", Nature::regular,
     clustered_pivots},
    {"strided-pivots", "a panel's only good pivots lie in every 16th row", Nature::regular, strided_pivots},
    {"twin-rows", "each row has a twin that agrees with it to six digits", Nature::regular, twin_rows},
};

}  // namespace

std::span<const Family> slices_families() { return kFamilies; }

}  // namespace farsolve::examples
