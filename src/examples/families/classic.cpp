// Named matrices from the literature, each with a parameter that the seed moves.

#include <algorithm>
#include <cmath>

#include "examples/families/families.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples {
namespace {

std::unique_ptr<Example> hilbert(Index n, Noise noise) {
  return with_random_solution(n, noise, [=, shift = noise.between(0, 1, 2)](Index i, Row row) {
    for (Index j = 0; j < n; ++j) row[j] = 1 / (i + j + shift);
  });
}

// A Cauchy matrix like Hilbert's, but with most singular values near π.
std::unique_ptr<Example> parter(Index n, Noise noise) {
  return with_random_solution(n, noise, [=, shift = noise.between(0, 0.4, 0.6)](Index i, Row row) {
    for (Index j = 0; j < n; ++j) row[j] = 1 / (i - j + shift);
  });
}

std::unique_ptr<Example> lehmer(Index n, Noise noise) {
  return with_random_solution(n, noise, [=, shift = noise.between(0, 1, 2)](Index i, Row row) {
    for (Index j = 0; j < n; ++j) row[j] = (std::min(i, j) + shift) / (std::max(i, j) + shift);
  });
}

std::unique_ptr<Example> vandermonde(Index n, Noise noise) {
  return with_random_solution(n, noise, [=](Index i, Row row) {
    const double node = 2 * (i + noise.between(i, 0.25, 0.75)) / n - 1;
    row[0] = noise.between(n + i, 1, 2);
    for (Index j = 1; j < n; ++j) row[j] = row[j - 1] * node;
  });
}

// Triangular, and far closer to singular than its diagonal shows.
std::unique_ptr<Example> kahan(Index n, Noise noise) {
  const double orders = noise.between(0, 0.5, 1);
  const std::vector<double> powers_of_sine = geometric(n + 1, orders);
  const double cosine = std::sqrt(1 - powers_of_sine[1] * powers_of_sine[1]);
  return with_random_solution(n, noise, [=](Index i, Row row) {
    std::fill(row.begin() + i, row.end(), -cosine * powers_of_sine[i]);
    row[i] = powers_of_sine[i];
  });
}

constexpr Family kFamilies[] = {
    {"hilbert", "1/(i + j + s), numerically singular from about n = 12", Nature::borderline, hilbert},
    {"vandermonde", "powers of nearly even nodes, numerically singular from about n = 35", Nature::borderline,
     vandermonde},
    {"kahan", "triangular, nearly singular without any small pivot", Nature::borderline, kahan},
    {"parter", "1/(i - j + s), Toeplitz and well conditioned", Nature::regular, parter},
    {"lehmer", "min(i, j)/max(i, j), with a condition near n^2", Nature::regular, lehmer},
};

}  // namespace

std::span<const Family> classic_families() { return kFamilies; }

}  // namespace farsolve::examples
