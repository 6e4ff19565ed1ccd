#include "examples/bem/kelvin.hpp"

#include "examples/bem/quadrature.hpp"

namespace farsolve::examples::bem {

Kelvin::Integrals Kelvin::integrate(Vec source, const Quad& quad) const {
  return sum_over_pieces(source, quad, [&](std::span<const GaussNode> rule, const Quad& piece) {
    return integrate_by(rule, source, piece, [this, normal = piece.normal()](Vec r, double weight) {
      return Integrals{displacement(r, weight), traction(r, normal, weight)};
    });
  });
}

Tensor Kelvin::integrate_around(Vec source, const Quad& quad) const {
  return integrate_by_edges(source, quad, [this](Vec r, double weight) { return displacement(r, weight); });
}

}  // namespace farsolve::examples::bem
