#include "examples/bem/electrical.hpp"

#include <numbers>

#include "examples/bem/helmholtz.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples::bem {
namespace {

using std::numbers::pi;

constexpr Index kMostSpheres = 12, kFewestElements = 25;
constexpr double kPermittivity = 8.854e-12, kCoulombs = 1e-9;

struct Patch {
  Vec centre;
  double area;
  Index sphere;
};

std::vector<Patch> cover_spheres(Index count, Index spheres, Noise noise) {
  std::vector<Patch> patches;
  for (Index k = 0; k < spheres; ++k) {
    const Index share = count * (k + 1) / spheres - count * k / spheres;
    const double radius = noise.between(k, 0.2, 1);
    const Vec centre = 2.2 * Vec{double(k % 3), double(k / 3 % 2), double(k / 6)};
    const std::vector<Facet> facets = cover_sphere(share);
    for (const Facet& facet : std::span(facets).first(share))
      patches.push_back({centre + radius * facet.centre, radius * radius * facet.area, k});
  }
  return patches;
}

// Lengths are in wavelengths.
class Wires {
 public:
  static constexpr Index kPoints = 24;

  Wires(Index n, Noise noise)
      : across_(Index(std::sqrt(double(ceil_div(n, kPoints))))),
        step_(noise.between(0, 0.475, 0.485) / (kPoints + 1)),
        spacing_(noise.between(1, 0.55, 0.65)) {}

  // The vector potential of one current at another, less the second difference of the scalar potential of
  // the charges half a step to either side of each.
  Complex impedance(Index i, Index j) const {
    const auto [x, y, z] = place(i) - place(j);
    const double aside = x * x + y * y;
    const Complex middle = potential(aside, z);
    const Complex difference = 2.0 * middle - potential(aside, z - step_) - potential(aside, z + step_);
    return Complex(0, 30) * (2 * pi * step_ * step_ * middle - difference / (2 * pi));
  }

 private:
  // A wire's radius is a tenth of a step, and 2·asinh(5) is the mean of step/r over a step of its own.
  static constexpr double kOwnMean = 4.624876682545505;

  Vec place(Index i) const {
    const Index wire = i / kPoints;
    return {double(wire % across_) * spacing_, double(wire / across_) * spacing_,
            double(i % kPoints) * step_};
  }

  Complex potential(double aside_squared, double along) const {
    if (aside_squared == 0 && std::abs(along) < step_ / 2) return {kOwnMean / step_, -2 * pi};
    const double r = std::sqrt(aside_squared + along * along + step_ * step_ / 100);
    return phasor(-r) / r;
  }

  Index across_;
  double step_, spacing_;
};

}  // namespace

std::unique_ptr<Example> conductors(Index n, Noise noise) {
  const Index floating = std::min(kMostSpheres, n / kFewestElements), count = n - floating;
  const std::vector<Patch> patches = cover_spheres(count, std::max<Index>(floating, 1), noise);
  return from_equations(n, [=](Index i, Row row) {
    if (i >= count) {
      for (Index j = 0; j < count; ++j) row[j] = patches[j].sphere == i - count ? patches[j].area : 0;
      return kCoulombs * noise.uniform(kMostSpheres + i - count);
    }
    // Every other element counts as a point, and the own one as a disc.
    for (Index j = 0; j < count; ++j) {
      const double r =
          j == i ? std::sqrt(patches[i].area / pi) / 2 : norm(patches[j].centre - patches[i].centre);
      row[j] = patches[j].area / (4 * pi * kPermittivity * r);
    }
    if (floating == 0) return 1.0;  // one small sphere, at a volt
    row[count + patches[i].sphere] = -1;
    return 0.0;
  });
}

std::unique_ptr<Example> antennas(Index n, Noise noise) {
  return from_complex_equations(n, [=, wires = Wires(n, noise)](Index i, ComplexRow row) {
    for (Index j = 0; j < n; ++j) row[j] = wires.impedance(i, j);
    const bool fed = i % Wires::kPoints == std::min(Wires::kPoints, n) / 2;
    return fed ? phasor(noise.uniform(2 + i)) : Complex();
  });
}

}  // namespace farsolve::examples::bem
