#include <gtest/gtest.h>

#include <algorithm>

#include "examples/bem/collocation.hpp"
#include "examples/bem/structures.hpp"
#include "tests/unit/examples/dense.hpp"

namespace farsolve::examples::bem {
namespace {

// Each size halves the elements' width, and leaves two unknowns for the gauge.
constexpr Index kSizes[] = {152, 602, 2402};

const Material kConcrete{30e9, 0.2};
const Quad kUnitSquare{{{{0, 0, 0}, {1, 0, 0}, {1, 1, 0}, {0, 1, 0}}}};

Vec unknown(const std::vector<double>& x, Index element) {
  return {x[3 * element], x[3 * element + 1], x[3 * element + 2]};
}

double distance(const Tensor& a, const Tensor& b) {
  return norm(a.x - b.x) + norm(a.y - b.y) + norm(a.z - b.z);
}

// An exact solution of Navier's equations. Its tractions come from Hooke's law, not from the kernel T.
struct Field {
  Material material;
  std::function<Vec(Vec)> displacement;

  Vec traction(Vec point, Vec normal) const {
    constexpr double kStep = 1e-5;
    const auto slope = [&](Vec axis) {
      return (0.5 / kStep) * (displacement(point + kStep * axis) - displacement(point - kStep * axis));
    };
    const Tensor gradient{slope({1, 0, 0}), slope({0, 1, 0}), slope({0, 0, 1})};
    const double mu = material.young_pa / (2 * (1 + material.poisson));
    const double lambda = 2 * mu * material.poisson / (1 - 2 * material.poisson);
    return lambda * (gradient.x.x + gradient.y.y + gradient.z.z) * normal +
           mu * (gradient * normal + slope(normal));
  }
};

Field point_force(Material material, Vec source) {
  return {material, [=](Vec point) {
            return Kelvin(material).displacement(point - source) * Vec{1e6, 2e6, -1e6};
          }};
}

// Relative errors, the first two in the mean square over their part of the surface.
struct Errors {
  double displacement, traction, gauge;
};

Errors solve_for(const Field& exact, Structure structure, Index n) {
  for (Face& face : structure.faces) {
    face.given = [&, supported = face.supported](Vec point, Vec normal) {
      return supported ? exact.displacement(point) : exact.traction(point, normal);
    };
  }
  const Collocation model(structure, n);
  const std::vector<double> x = Dense(model).solution();
  double errors[2] = {}, sizes[2] = {};
  for (Index e = 0; e < n / 3; ++e) {
    const Element& at = model.mesh().elements[e];
    const Vec truth = at.supported ? exact.traction(at.centre, at.normal) : exact.displacement(at.centre);
    errors[at.supported] += at.area * dot(unknown(x, e) - truth, unknown(x, e) - truth);
    sizes[at.supported] += at.area * dot(truth, truth);
  }
  const Vec gauge = exact.displacement(structure.gauge);
  return {std::sqrt(errors[0] / sizes[0]), std::sqrt(errors[1] / sizes[1]),
          norm(Vec{x[n - 2], x[n - 1], gauge.z} - gauge) / norm(gauge)};
}

// Constant elements are of first order, so each refinement should nearly halve the errors.
Errors expect_convergence(const Field& exact, const Structure& structure) {
  Errors last{INFINITY, INFINITY, INFINITY};
  for (const Index n : kSizes) {
    const Errors errors = solve_for(exact, structure, n);
    EXPECT_LT(errors.displacement, 0.75 * last.displacement) << n;
    EXPECT_LT(errors.traction, 0.75 * last.traction) << n;
    last = errors;
  }
  return last;
}

TEST(Kelvin, TractionIsHookesLawAppliedToTheDisplacement) {
  const Vec point{0.3, -0.5, 0.8}, normal{0.6, 0, 0.8}, force{1e6, 2e6, -1e6};
  const Tensor t = Kelvin(kConcrete).traction(point, normal);
  const Vec from_kernel = force.x * t.x + force.y * t.y + force.z * t.z;
  EXPECT_LT(norm(from_kernel - point_force(kConcrete, {}).traction(point, normal)), 1e-7 * norm(from_kernel));
}

TEST(Kelvin, SingularIntegralOverASquareHasItsClosedForm) {
  const double of_inverse_distance = 4 * std::asinh(1.0);
  const double nu = kConcrete.poisson;
  const double scale =
      of_inverse_distance * (1 + nu) / (8 * std::numbers::pi * kConcrete.young_pa * (1 - nu));
  const Tensor exact = scale * plus_identity({{0.5, 0, 0}, {0, 0.5, 0}, {}}, 3 - 4 * nu);
  EXPECT_LT(distance(Kelvin(kConcrete).integrate_around({0.5, 0.5, 0}, kUnitSquare), exact), 1e-6 * scale);
}

TEST(Kelvin, TractionsBalanceTheForceEvenAMicronFromTheSurface) {
  for (const Structure& body : {dam(Noise(1)), bridge(Noise(1)), channel(Noise(1))}) {
    const Quad& wall = body.faces.front().quad;
    for (const double depth : {1e-6, -1e-6, 1e-3}) {
      const Vec source = wall.at(0.3, 0.4) - depth * wall.normal();
      Tensor total;
      for (const Face& face : body.faces) total += Kelvin(body.material).integrate(source, face.quad).h;
      EXPECT_LT(distance(total, plus_identity({}, depth > 0 ? -1 : 0)), 1e-3) << depth;
    }
  }
}

TEST(Mesh, CoversTheSurfaceWithExactlyTheElementsAskedFor) {
  const Structure body = bridge(Noise(1));
  double surface = 0;
  for (const Face& face : body.faces) surface += face.quad.area();
  for (const Index count : {20, 21, 97, 10'007}) {
    const Mesh mesh = make_mesh(body, count);
    EXPECT_EQ(std::ssize(mesh.elements), count);
    double covered = 0;
    for (const Element& element : mesh.elements) covered += element.area;
    EXPECT_NEAR(covered / surface, 1, 1e-12);
  }
}

TEST(Collocation, FindsHalfOfSpaceInsideEveryRectangularElement) {
  const Collocation model(bridge(Noise(1)), 1200);
  const Dense system(model);
  for (Index i = 0; i < system.n; ++i) {
    if (model.mesh().elements[i / 3].supported) continue;
    ASSERT_NEAR(system(i, i), 0.5, 2e-3) << i;
  }
}

TEST(Collocation, CarriesTheWholeDamAlongWithItsFoundation) {
  const Vec shift{0.01, -0.02, 0.03};
  const Structure body = dam(Noise(1));
  const Errors errors = solve_for({body.material, [=](Vec) { return shift; }}, body, 302);
  EXPECT_LT(errors.displacement, 1e-12);
  EXPECT_LT(errors.gauge, 1e-4);  // the quadrature couples it to its z component, which is left out
}

TEST(Collocation, ConvergesToAUniformStrainInTheDam) {
  const Structure body = dam(Noise(1));
  const Tensor strain = 1e-4 * Tensor{{1, 0.3, 0}, {0.3, -0.5, 0.2}, {0, 0.2, -2}};
  const Errors finest = expect_convergence({body.material, [=](Vec point) { return strain * point; }}, body);
  EXPECT_LT(finest.displacement, 0.06);
  EXPECT_LT(finest.gauge, 0.06);
}

TEST(Collocation, ConvergesToTheFieldOfAPointForceOutsideTheDam) {
  const Structure body = dam(Noise(1));
  const Errors finest = expect_convergence(point_force(body.material, {-60, 30, 50}), body);
  EXPECT_LT(finest.displacement, 0.06);
  EXPECT_LT(finest.gauge, 0.06);
}

TEST(Dam, FoundationTakesTheWatersThrustAndItsMoment) {
  const Structure body = dam(Noise(1));
  const Face& upstream = body.faces.front();
  const double depth = upstream.given({}, {-1, 0, 0}).x / kWaterPaPerM;
  const double thrust = kWaterPaPerM * depth * depth / 2 * upstream.quad.width();

  const Collocation model(body, 2400);
  const std::vector<double> x = Dense(model).solution();
  Vec force, moment;
  for (Index e = 0; e < model.n() / 3; ++e) {
    const Element& element = model.mesh().elements[e];
    if (!element.supported) continue;
    force += element.area * unknown(x, e);
    moment += element.area * cross(element.centre, unknown(x, e));
  }
  EXPECT_LT(norm(force + Vec{thrust, 0, 0}), 0.02 * thrust);
  EXPECT_NEAR(-moment.y / (thrust * depth / 3), 1, 0.1);
}

}  // namespace
}  // namespace farsolve::examples::bem
