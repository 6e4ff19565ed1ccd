#pragma once

#include "examples/bem/mesh.hpp"
#include "examples/noise.hpp"

// Each structure is a cross-section in x and z (up), drawn out along y. The noise varies its dimensions,
// material and load by up to a tenth.
namespace farsolve::examples::bem {

inline constexpr double kWaterPaPerM = 1000 * 9.81;

// A block of a concrete gravity dam on rigid rock, with the reservoir against its face x = 0.
Structure dam(Noise noise);

// A span of a concrete box girder, built in at both ends, with traffic on its deck.
Structure bridge(Noise noise);

// A cantilever of steel channel, sheared at its tip.
Structure channel(Noise noise);

// The dam without its rock: under equal pressure all round, or pushed by the reservoir alone.
Structure submerged_dam(Noise noise);
Structure adrift_dam(Noise noise);

}  // namespace farsolve::examples::bem
