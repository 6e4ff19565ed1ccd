#pragma once

#include "examples/example.hpp"

// Equations of the first kind, which are harder on rough factors than those of elasticity.
namespace farsolve::examples::bem {

// Up to twelve metal spheres of different sizes, each with a given charge. The unknowns are the density of
// charge on each element, and then each sphere's potential: a Lagrange multiplier with a zero on the
// diagonal.
std::unique_ptr<Example> conductors(Index n, Noise noise);

// A grid of half-wave dipoles, each fed at its middle, by Harrington's method of moments. The unknowns are
// the currents at 24 points of each wire. Every wire is near resonance, so faint couplings matter.
std::unique_ptr<Example> antennas(Index n, Noise noise);

}  // namespace farsolve::examples::bem
