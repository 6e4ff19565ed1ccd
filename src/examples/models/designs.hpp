#pragma once

#include "examples/models/surface.hpp"

// Models of n unknowns, in SI units. The noise draws their sizes, their materials and their mesh.
namespace farsolve::examples::bem {

// Enough to give each face of any of them an element.
inline constexpr Index kFewestUnknowns = 1000;

// Thin walls and cracks: walls.cpp.
Model hollow_section(Index n, Noise noise);
Model pipe_bend(Index n, Noise noise);
Model slit(Index n, Noise noise);
Model cracks(Index n, Noise noise);

// Slender members: members.cpp.
Model i_beam(Index n, Noise noise);
Model coil(Index n, Noise noise);
Model shell_roof(Index n, Noise noise);
Model pile(Index n, Noise noise);

// Several regions: regions.cpp.
Model layers(Index n, Noise noise);
Model bearing(Index n, Noise noise);
Model coating(Index n, Noise noise);
Model inclusions(Index n, Noise noise);
Model penalty_ties(Index n, Noise noise);
Model unmatched_ties(Index n, Noise noise);
Model contact_springs(Index n, Noise noise);

// The ground: ground.cpp. A harmonic model has so many elements to the shortest wavelength.
Model footings(Index n, Noise noise);
Model raft(Index n, Noise noise);
Model valley(Index n, Noise noise, double elements_per_wavelength);
Model tunnel(Index n, Noise noise, double elements_per_wavelength);

// Draws one number after another.
class Draws {
 public:
  explicit Draws(Noise noise) : noise_(noise) {}

  double between(double low, double high) { return noise_.between(next_++, low, high); }
  double about(double nominal) { return nominal * between(0.8, 1.2); }
  double power_of_ten(double low, double high);
  bool either() { return between(0, 1) < 0.5; }
  Noise branch() { return noise_.branch(next_++); }
  void mesh(Model& model, std::span<const Patch> patches, Index n) {
    mesh(model, patches, n, Style::draw(branch()));
  }
  void mesh(Model& model, std::span<const Patch> patches, Index n, Style style) {
    bem::mesh(model, patches, n, style, branch());
  }

 private:
  Noise noise_;
  Index next_ = 0;
};

inline constexpr Solid kSteel{210e9, 0.3, 7850, 0.01}, kConcrete{30e9, 0.2, 2400, 0.03};

// Cosine and sine of so many turns.
std::array<double, 2> on_circle(double turns);

}  // namespace farsolve::examples::bem
