#include "examples/bem/kelvin.hpp"

#include <span>

namespace farsolve::examples::bem {
namespace {

struct GaussPoint {
  double at;  // from 0 to 1
  double weight;
};

constexpr GaussPoint kTwoPoints[] = {{0.21132486540518713, 0.5}, {0.7886751345948129, 0.5}};
constexpr GaussPoint kThreePoints[] = {
    {0.1127016653792583, 5.0 / 18}, {0.5, 8.0 / 18}, {0.8872983346207417, 5.0 / 18}};

// The least distance from the source, in diameters of the piece, at which each rule is good to about 1e-4.
constexpr double kTwoPointsFrom = 3;
constexpr double kThreePointsFrom = 1.2;

}  // namespace

Kelvin::Integrals Kelvin::integrate(Vec source, const Quad& quad) const {
  const double diameters = norm(quad.at(0.5, 0.5) - source) / quad.diameter();
  if (diameters < kThreePointsFrom) {
    const bool wide = quad.width() > quad.length();
    const Integrals first = integrate(source, wide ? quad.part(0, 0.5, 0, 1) : quad.part(0, 1, 0, 0.5));
    const Integrals second = integrate(source, wide ? quad.part(0.5, 1, 0, 1) : quad.part(0, 1, 0.5, 1));
    return {first.g + second.g, first.h + second.h};
  }

  using Rule = std::span<const GaussPoint>;
  const Rule rule = diameters < kTwoPointsFrom ? Rule(kThreePoints) : Rule(kTwoPoints);
  const Vec normal = quad.normal();
  Integrals sum;
  for (const GaussPoint s : rule) {
    for (const GaussPoint t : rule) {
      const Vec r = quad.at(s.at, t.at) - source;
      const double weight = s.weight * t.weight * quad.jacobian(s.at, t.at);
      sum.g += displacement(r, weight);
      sum.h += traction(r, normal, weight);
    }
  }
  return sum;
}

// U falls as 1/|r|, so its integral over a triangle with its apex at the source is the triangle's height
// times its integral along the base, where it is smooth.
Tensor Kelvin::integrate_around(Vec source, const Quad& quad) const {
  Tensor sum;
  for (int edge = 0; edge < 4; ++edge) {
    const Vec from = quad.corners[edge] - source;
    const Vec to = quad.corners[(edge + 1) % 4] - source;
    const double height = norm(cross(from, to)) / norm(to - from);
    sum += height * integrate_along(from, to);
  }
  return sum;
}

// U along a segment, for a source at the origin.
Tensor Kelvin::integrate_along(Vec from, Vec to) const {
  const Vec middle = 0.5 * (from + to);
  const double length = norm(to - from);
  if (norm(middle) < kTwoPointsFrom * length)
    return integrate_along(from, middle) + integrate_along(middle, to);

  Tensor sum;
  for (const GaussPoint p : kThreePoints) sum += displacement(from + p.at * (to - from), p.weight * length);
  return sum;
}

}  // namespace farsolve::examples::bem
