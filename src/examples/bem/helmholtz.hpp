#pragma once

#include "examples/bem/geometry.hpp"
#include "examples/complex_formula.hpp"

// A plane wave of sound, p = e^(ik·d·x) pascals, meets a sphere on which the pressure vanishes: a cavity in
// water. The unknowns are q = ∂p/∂n on its surface, in pascals a metre. With G(r) = e^(ikr) / 4πr,
//
//   q(x)/2 + ∫ (∂/∂n(x) − iη) G(|x − y|)·q(y) dS = (∂/∂n − iη) e^(ik·d·x)
//
// Either half of this equation would do, except at the frequencies at which the inside resonates. Together
// they have one solution at all of them (Burton and Miller, Proc. R. Soc. A 323, 1971).
namespace farsolve::examples::bem {

struct Scattering {
  double radius;      // in metres
  double wavenumber;  // k, in radians a metre
  Vec direction;      // d, of length 1
};

// At the frequency that n elements resolve with about ten to a wavelength.
Scattering sonar_ping(Index n, Noise noise);

// A piece of the unit sphere, on which q is constant.
struct Facet {
  Vec centre;
  double area;
};

// The faces of a cube, cut up and blown out onto the sphere. There are n, but at least six.
std::vector<Facet> cover_sphere(Index n);

// Unknown i belongs to cover_sphere(n)[i].
std::unique_ptr<Example> discretise(const Scattering& scattering, Index n);

}  // namespace farsolve::examples::bem
