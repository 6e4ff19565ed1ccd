#pragma once

#include <numbers>

#include "examples/bem/geometry.hpp"

namespace farsolve::examples::bem {

struct Material {
  double young_pa;
  double poisson;
};

// Kelvin's solution for a unit force in an infinite elastic solid. Row i of each tensor is the response
// to a force along axis i, at a point r away from it.
class Kelvin {
 public:
  explicit Kelvin(Material material)
      : nu_(material.poisson),
        traction_scale_(1 / (8 * std::numbers::pi * (1 - nu_))),
        displacement_scale_(traction_scale_ * (1 + nu_) / material.young_pa) {}

  // U = ((3 − 4ν)·I + e⊗e) / (16πμ(1 − ν)·|r|), with e = r/|r|. Times `weight`.
  [[gnu::always_inline]] Tensor displacement(Vec r, double weight = 1) const {
    return displacement(r, 1 / norm(r), weight);
  }
  [[gnu::always_inline]] Tensor displacement(Vec r, double inverse, double weight) const {
    const Vec e = inverse * r;
    const double scale = weight * displacement_scale_ * inverse;
    return plus_identity(outer(scale * e, e), scale * (3 - 4 * nu_));
  }

  // T = −(e·n·((1 − 2ν)·I + 3·e⊗e) + (1 − 2ν)·(n⊗e − e⊗n)) / (8π(1 − ν)·|r|²). Times `weight`.
  [[gnu::always_inline]] Tensor traction(Vec r, Vec normal, double weight = 1) const {
    return traction(r, 1 / norm(r), normal, weight);
  }
  [[gnu::always_inline]] Tensor traction(Vec r, double inverse, Vec normal, double weight) const {
    const Vec e = inverse * r;
    const double scale = -weight * traction_scale_ * inverse * inverse;
    const double slope = scale * dot(e, normal);
    const Vec n = scale * (1 - 2 * nu_) * normal;
    return plus_identity(outer(e, 3 * slope * e - n) + outer(n, e), slope * (1 - 2 * nu_));
  }

  // The integrals of U and T over a piece of surface.
  struct Integrals {
    Tensor g;
    Tensor h;

    Integrals operator+(const Integrals& more) const { return {g + more.g, h + more.h}; }
  };

  // For a source off the quadrilateral, however near.
  Integrals integrate(Vec source, const Quad& quad) const;

  // The weakly singular integral of U, for a source inside the quadrilateral.
  Tensor integrate_around(Vec source, const Quad& quad) const;

 private:
  double nu_;
  double traction_scale_;
  double displacement_scale_;
};

}  // namespace farsolve::examples::bem
