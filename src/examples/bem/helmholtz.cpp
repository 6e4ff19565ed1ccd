#include "examples/bem/helmholtz.hpp"

#include <numbers>

#include "examples/bem/mesh.hpp"

namespace farsolve::examples::bem {
namespace {

using std::numbers::pi;

constexpr double kRadius = 5;
constexpr double kElementsPerWavelength = 10;
constexpr Complex kI(0, 1);

// From −1 to 1 along each axis.
Structure cube() {
  const Vec x{1, 0, 0}, y{0, 1, 0}, z{0, 0, 1};
  Structure cube{};
  for (const auto& [out, u, v] : {std::array{x, y, z}, {y, z, x}, {z, x, y}}) {
    cube.faces.push_back({{{out - u - v, out + u - v, out + u + v, out - u + v}}});
    cube.faces.push_back({{{-1 * out - u - v, v - out - u, u + v - out, u - out - v}}});
  }
  return cube;
}

class Equations {
 public:
  Equations(const Scattering& scattering, Index n)
      : facets_(cover_sphere(n)),
        a_(scattering.radius),
        k_(scattering.wavenumber),
        eta_(k_ + 1 / a_),
        direction_(scattering.direction) {}

  // Every other element is integrated by its centre alone. The own one, where the kernel is singular, gets
  // what they leave of the integral over the whole sphere. So the equation is exact for a constant q.
  Complex operator()(Index i, ComplexRow row) const {
    const Vec normal = facets_[i].centre;
    Complex others = 0;
    for (Index j = 0; j < std::ssize(facets_); ++j) {
      if (j == i) continue;
      const Complex entry = kernel(a_ * norm(facets_[j].centre - normal)) * (a_ * a_ * facets_[j].area);
      others += entry;
      if (j < std::ssize(row)) row[j] = entry;
    }
    row[i] = 0.5 + whole_integral() - others;
    const double cosine = dot(direction_, normal);
    return kI * (k_ * cosine - eta_) * wave(a_ * cosine);
  }

 private:
  Complex wave(double distance) const { return phasor(distance * (k_ / (2 * pi))); }

  // On a sphere, ∂r/∂n = r / 2a.
  Complex kernel(double r) const {
    return wave(r) * Complex(-1, k_ * r - 2 * a_ * eta_) * (1 / (8 * pi * a_ * r));
  }

  // There dS = 2πr·dr, from 0 to 2a.
  Complex whole_integral() const {
    const Complex across = wave(2 * a_), integral_of_wave = kI * (1.0 - across) / k_;
    return 0.5 * (across - Complex(1 / a_, eta_) * integral_of_wave);
  }

  std::vector<Facet> facets_;
  double a_, k_, eta_;
  Vec direction_;
};

}  // namespace

Scattering sonar_ping(Index n, Noise noise) {
  const double radius = kRadius * noise.between(0, 0.9, 1.1);
  const double width = radius * std::sqrt(4 * pi / n);
  const Vec towards{noise.uniform(2), noise.uniform(3), 1};
  return {radius, 2 * pi / (kElementsPerWavelength * width) * noise.between(1, 0.9, 1.1),
          (1 / norm(towards)) * towards};
}

std::vector<Facet> cover_sphere(Index n) {
  const Structure box = cube();
  std::vector<Facet> facets;
  for (const Element& element : make_mesh(box, std::max(n, std::ssize(box.faces))).elements) {
    const double shrink = 1 / norm(element.centre);
    facets.push_back({shrink * element.centre, element.area * shrink * shrink * shrink});
  }
  return facets;
}

std::unique_ptr<Example> discretise(const Scattering& scattering, Index n) {
  return from_complex_equations(n, Equations(scattering, n));
}

}  // namespace farsolve::examples::bem
