#pragma once

#include <numbers>

#include "tests/unit/numeric/problem.hpp"

// Small systems from integral equations, for the tests of the low-rank method.
namespace farsolve::numeric {

using Point = std::array<double, 3>;

// Evenly spread over the unit sphere.
inline std::vector<Point> sphere_points(Index count, double centre = 0) {
  std::vector<Point> points;
  for (Index k = 0; k < count; ++k) {
    const double z = 1 - double(2 * k + 1) / double(count),
                 angle = 2 * std::numbers::pi * std::numbers::phi * double(k);
    points.push_back(
        {centre + std::sqrt(1 - z * z) * std::cos(angle), std::sqrt(1 - z * z) * std::sin(angle), z});
  }
  return points;
}

// A kernel of the distance, which counts as `own` from a point to itself.
template <Entry E = double>
ProblemOf<E> kernel_problem(const std::vector<Point>& points, double own, const auto& kernel) {
  ProblemOf<E> problem(std::ssize(points));
  for (Index i = 0; i < problem.n; ++i) {
    for (Index j = 0; j < problem.n; ++j) {
      const Point &p = points[i], &q = points[j];
      problem.a(i, j) = kernel(i == j ? own : std::hypot(p[0] - q[0], p[1] - q[1], p[2] - q[2]));
    }
  }
  problem.b = gaussian<E>(problem.n, 1, 1);
  return problem;
}

// Laplace's single layer.
inline Problem charged_spheres(Index spheres, Index points_on_each) {
  std::vector<Point> points;
  for (Index k = 0; k < spheres; ++k)
    std::ranges::copy(sphere_points(points_on_each, 3.0 * double(k)), std::back_inserter(points));
  return kernel_problem(points, 1 / std::sqrt(points_on_each), [](double r) { return 1 / r; });
}

// Its rows and its columns, each in an order of their own.
template <Entry E>
ProblemOf<E> shuffled(const ProblemOf<E>& problem) {
  const Index n = problem.n;
  const std::vector<Index> rows = examples::Noise(1).permutation(n),
                           columns = examples::Noise(2).permutation(n);
  const ProblemOf<E> result(n);
  for (Index i = 0; i < n; ++i) {
    for (Index j = 0; j < n; ++j) result.a(i, j) = problem.a(rows[i], columns[j]);
    result.b(i, 0) = problem.b(rows[i], 0);
  }
  return result;
}

}  // namespace farsolve::numeric
