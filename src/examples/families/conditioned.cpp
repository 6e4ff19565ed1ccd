// Matrices with prescribed singular values or grading, most of them from LAPACK's own generators.

#include <algorithm>
#include <bit>
#include <cmath>

#include "examples/families/families.hpp"
#include "examples/formula.hpp"
#include "examples/tmglib.hpp"

namespace farsolve::examples {
namespace {

using tmglib::kMaxN;
using tmglib::Shape;

std::unique_ptr<Example> held_whole(Index n, Noise noise, std::vector<double> columns) {
  return with_random_solution(n, noise, [n, columns = std::move(columns)](Index i, Row row) {
    for (Index j = 0; j < n; ++j) row[j] = columns[i + j * n];
  });
}

// The singular values fall geometrically by this many orders of magnitude.
template <int Orders, Shape shape = Shape::general>
std::unique_ptr<Example> condition(Index n, Noise noise) {
  return held_whole(n, noise,
                    with_singular_values(geometric(n, Orders, noise.between(4, 1, 2)), shape, noise));
}

std::unique_ptr<Example> one_small_value(Index n, Noise noise) {
  std::vector<double> values(n, noise.between(4, 1, 2));
  values.back() *= 1e-10;
  return held_whole(n, noise, with_singular_values(values, Shape::general, noise));
}

std::unique_ptr<Example> one_large_value(Index n, Noise noise) {
  std::vector<double> values(n, noise.between(4, 1, 2));
  values.front() *= 1e10;
  return held_whole(n, noise, with_singular_values(values, Shape::general, noise));
}

std::unique_ptr<Example> graded(Index n, Noise noise) {
  return held_whole(n, noise, tmglib::graded(geometric(n, 10), 0, noise));
}

// About 30 nonzeros a row, enough to make an empty row or column a freak.
std::unique_ptr<Example> sparse(Index n, Noise noise) {
  return held_whole(n, noise, tmglib::graded(geometric(n, 0), std::max(0.0, 1 - 30.0 / n), noise));
}

// v ← v·H·diag(signs), with H the orthogonal Hadamard matrix. The length must be a power of two.
void hadamard(Row v, Noise signs) {
  const Index size = std::ssize(v);
  for (Index half = 1; half < size; half *= 2) {
    for (Index first = 0; first < size; first += 2 * half) {
      for (Index k = first; k < first + half; ++k) {
        const double difference = v[k] - v[k + half];
        v[k] += v[k + half];
        v[k + half] = difference;
      }
    }
  }
  const double scale = 1 / std::sqrt(double(size));
  for (Index k = 0; k < size; ++k) v[k] *= scale * signs.sign(k);
}

// v ← v·Q for a dense orthogonal Q, by transforms on overlapping ends of v.
void rotate(Row v, Noise noise) {
  const std::size_t size = std::bit_floor(v.size());
  hadamard(v.first(size), noise.branch(0));
  hadamard(v.last(size), noise.branch(1));
  hadamard(v.first(size), noise.branch(2));
}

// Q₁·Σ·Q₂ like dlatms, but a row costs O(n log n) by itself, so n has no limit.
template <int Orders>
std::unique_ptr<Example> large_condition(Index n, Noise noise) {
  const std::vector<double> values = geometric(n, Orders, noise.between(0, 1, 2));
  return with_random_solution(n, noise, [=, order = noise.branch(0).permutation(n)](Index i, Row row) {
    row[i] = 1;
    rotate(row, noise.branch(1));
    for (Index k = 0; k < n; ++k) row[k] *= values[order[k]];
    rotate(row, noise.branch(2));
  });
}

constexpr Family kFamilies[] = {
    {"orthogonal", "dlatms, condition 1", Nature::regular, condition<0>, kMaxN},
    {"condition-1e4", "dlatms, geometric singular values", Nature::regular, condition<4>, kMaxN},
    {"condition-1e8", "dlatms, too ill-conditioned for FP32", Nature::regular, condition<8>, kMaxN},
    {"condition-1e12", "dlatms, about four digits survive", Nature::regular, condition<12>, kMaxN},
    {"condition-1e14", "dlatms, on the edge of singular", Nature::borderline, condition<14>, kMaxN},
    {"condition-1e18", "dlatms, singular to working precision", Nature::borderline, condition<18>, kMaxN},
    {"one-small-value", "dlatms, one singular value 1e10 times below the rest", Nature::regular,
     one_small_value, kMaxN},
    {"one-large-value", "dlatms, one singular value 1e10 times above the rest", Nature::regular,
     one_large_value, kMaxN},
    {"positive-definite", "dlatms, symmetric, condition 1e6", Nature::regular,
     condition<6, Shape::positive_definite>, kMaxN},
    {"indefinite", "dlatms, symmetric, condition 1e6", Nature::regular, condition<6, Shape::indefinite>,
     kMaxN},
    {"upper-triangular", "dlatms, triangular, condition 1e6", Nature::regular,
     condition<6, Shape::triangular>, kMaxN},
    {"graded", "dlatmr, falling by 20 orders from corner to corner", Nature::regular, graded, kMaxN},
    {"sparse", "dlatmr, about 30 nonzeros a row", Nature::regular, sparse, kMaxN},
    {"large-condition-1e6", "geometric singular values, at any size", Nature::regular, large_condition<6>},
    {"large-condition-1e10", "too ill-conditioned for FP32, at any size", Nature::regular,
     large_condition<10>},
};

}  // namespace

std::span<const Family> conditioned_families() { return kFamilies; }

}  // namespace farsolve::examples
