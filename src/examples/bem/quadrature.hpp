#pragma once

#include <span>

#include "examples/bem/geometry.hpp"

// Integrals of a kernel f(r, weight) over a flat element, where r runs from the source to a point on it. A
// triangle is a Quad whose last two corners are one.
namespace farsolve::examples::bem {

struct GaussNode {
  double at;  // from 0 to 1
  double weight;
};

inline constexpr GaussNode kGauss2[] = {{0.21132486540518713, 0.5}, {0.7886751345948129, 0.5}};
inline constexpr GaussNode kGauss3[] = {
    {0.1127016653792583, 5.0 / 18}, {0.5, 8.0 / 18}, {0.8872983346207417, 5.0 / 18}};

// The least distance from the source, in diameters of the piece, at which each rule is good to about 1e-4.
inline constexpr double kGauss2From = 3, kGauss3From = 1.2;

template <class F, class Sum = std::invoke_result_t<F, Vec, double>>
Sum integrate_by(std::span<const GaussNode> rule, Vec source, const Quad& quad, const F& f) {
  Sum sum{};
  for (const GaussNode s : rule) {
    for (const GaussNode t : rule)
      sum = sum + f(quad.at(s.at, t.at) - source, s.weight * t.weight * quad.jacobian(s.at, t.at));
  }
  return sum;
}

// Halves the element until each piece is far enough for a rule, and sums over(rule, piece).
template <class F, class Sum = std::invoke_result_t<F, std::span<const GaussNode>, Quad>>
Sum sum_over_pieces(Vec source, const Quad& quad, const F& over) {
  const double diameters = norm(quad.at(0.5, 0.5) - source) / quad.diameter();
  if (diameters >= kGauss2From) return over(kGauss2, quad);
  if (diameters >= kGauss3From) return over(kGauss3, quad);
  const bool wide = quad.width() > quad.length();
  return sum_over_pieces(source, wide ? quad.part(0, 0.5, 0, 1) : quad.part(0, 1, 0, 0.5), over) +
         sum_over_pieces(source, wide ? quad.part(0.5, 1, 0, 1) : quad.part(0, 1, 0.5, 1), over);
}

// For a source off the element, however near.
auto integrate_near(Vec source, const Quad& quad, const auto& f) {
  return sum_over_pieces(source, quad, [&](std::span<const GaussNode> rule, const Quad& piece) {
    return integrate_by(rule, source, piece, f);
  });
}

// Along a segment, for a source at the origin.
template <class F, class Sum = std::invoke_result_t<F, Vec, double>>
Sum integrate_along(Vec from, Vec to, const F& f) {
  const Vec middle = 0.5 * (from + to);
  const double length = norm(to - from);
  if (norm(middle) < kGauss2From * length)
    return integrate_along(from, middle, f) + integrate_along(middle, to, f);
  Sum sum{};
  for (const GaussNode p : kGauss3) sum = sum + f(from + p.at * (to - from), p.weight * length);
  return sum;
}

// For a source inside the element: each edge's integral, times its distance from the source. That is the
// integral of a kernel that falls as 1/|r|, and minus the finite part of one that falls as 1/|r|³.
template <class F, class Sum = std::invoke_result_t<F, Vec, double>>
Sum integrate_by_edges(Vec source, const Quad& quad, const F& f) {
  Sum sum{};
  for (int edge = 0; edge < 4; ++edge) {
    const Vec from = quad.corners[edge] - source, to = quad.corners[(edge + 1) % 4] - source;
    if (norm(to - from) > 0)
      sum = sum + norm(cross(from, to)) / norm(to - from) * integrate_along(from, to, f);
  }
  return sum;
}

}  // namespace farsolve::examples::bem
