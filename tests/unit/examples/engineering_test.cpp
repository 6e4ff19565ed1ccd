#include <gmock/gmock.h>

#include "examples/bem/kelvin.hpp"
#include "examples/models/bricks.hpp"
#include "examples/models/designs.hpp"
#include "numeric/entry.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::examples::bem {
namespace {

using numeric::Complex;
using numeric::Matrix;
using std::numbers::pi;

// In the order in which the model added its unknowns.
template <class E = double>
Matrix<E> solve(const Model& model) {
  std::vector<Index> order(model.unknowns.size());
  std::iota(order.begin(), order.end(), 0);
  const Index n = std::ssize(order);
  const Matrix<E> rows(n, n), x(n, 1);
  assemble(model, {order, order})
      ->fill(0, rows.buffer().template as<double>(), x.buffer().template as<double>());
  numeric::SquareLu<E>(numeric::transposed<E>(rows)).solve(numeric::Op::plain, x);
  return x;
}

template <class E>
E value_of(const Sum& sum, const Matrix<E>& x) {
  E value = sum.constant;
  for (const auto [unknown, weight] : sum.terms) value += weight * x(unknown, 0);
  return value;
}

TEST(Elasticity, TheStaticKernelIsKelvinsAndTheHarmonicOneTendsToIt) {
  const Vec r{0.3, -0.5, 0.7}, normal{0.6, 0, 0.8};
  const Kelvin kelvin({kSteel.young_pa, kSteel.poisson});
  for (int axis = 0; axis < 3; ++axis) {
    const Influence<double> at_rest = StaticKernel(kSteel, kAxes[axis])(r, normal, 1);
    const Vec h{at_rest.hx, at_rest.hy, at_rest.hz}, g{at_rest.gx, at_rest.gy, at_rest.gz};
    EXPECT_LT(norm(h - kelvin.traction(r, normal)[axis]), 1e-14 * norm(h));
    EXPECT_LT(norm(g - kelvin.displacement(r)[axis]), 1e-14 * norm(g));
    const Influence<Phasor> slow =
        HarmonicKernel({kSteel.young_pa, kSteel.poisson, 7850}, kAxes[axis], 10)(r, normal, 1);
    EXPECT_LT(norm(h - Vec{slow.hx.re, slow.hy.re, slow.hz.re}), 1e-4 * norm(h));
    EXPECT_LT(norm(g - Vec{slow.gx.re, slow.gy.re, slow.gz.re}), 1e-4 * norm(g));
  }
}

// Between rollers, each layer is in uniaxial strain.
TEST(Engineering, BondedLayersShortenAsSpringsInSeries) {
  const Solid soft{1e8, 0.3};
  for (const bool shared : {false, true}) {
    Model model;
    std::vector<Patch> patches;
    for (const Solid& solid : {soft, kSteel}) {
      const Index region = model.add_region(solid);
      const auto faces = box({0, 0, double(region)}, {1, 1, double(region + 1)});
      for (int side = 0; side < (region == 0 ? 5 : 4); ++side)
        patches.push_back({faces[side], on_rollers(region, side / 2)});
      patches.push_back({faces[5], region == 0 ? bonded(0, 1, shared) : pressed(1, 1e5)});
    }
    mesh(model, patches, 500, {.grading = 1, .triangles = shared}, Noise(1));
    const double expected = -1e5 * (soft.gamma() / soft.shear_pa() + kSteel.gamma() / kSteel.shear_pa());
    EXPECT_NEAR(value_of(model.regions[1].elements.back().displacement[2], solve(model)) / expected, 1, 0.05);
  }
}

// Sneddon: under a pressure p, a circular crack opens by 8(1 − ν²)·p·a/πE in the middle.
TEST(Engineering, ACrackOpensAsSneddonsDoes) {
  Model model;
  model.add_region(kSteel, false);
  const Surface disc = [](double s, double t) {
    const double u = 2 * s - 1, v = 2 * t - 1;
    return Vec{u * std::sqrt(1 - v * v / 2), v * std::sqrt(1 - u * u / 2), 0};
  };
  const Condition faces{6, [](Model& to, const Quad& shape) {
                          to.add_element(0, shape, to.add_unknowns(0, Kind::displacement),
                                         given({0, 0, -1e6}), Identity::first_face);
                          to.add_element(0, flipped(shape), to.add_unknowns(0, Kind::displacement),
                                         given({0, 0, 1e6}), Identity::second_face);
                        }};
  mesh(model, std::array{Patch{disc, faces}}, 6 * 11 * 11, {.grading = 1}, Noise(1));
  const Matrix<double> x = solve(model);
  const Model::Element* const middle = &model.regions[0].elements[11 * 11 - 1];
  const double opening = value_of(middle[1].displacement[2], x) - value_of(middle[0].displacement[2], x);
  EXPECT_NEAR(opening / (8 * (1 - 0.09) * 1e6 / (pi * kSteel.young_pa)), 1, 0.1);
}

// A pressure wave leaves it: u = p·a·(1 + ika) / (4μ·(1 + ika) − ρω²a²).
TEST(Engineering, ASphericalCavityPulsatesAsItShould) {
  const Solid rock{1e10, 0.25, 2400};
  Model model;
  model.add_region(rock, false);
  model.radians_per_s = 2 * rock.shear_speed();
  std::vector<Patch> patches;
  for (const Surface& face : box({-1, -1, -1}, {1, 1, 1}))
    patches.push_back(
        {[=](double s, double t) { return 1 / norm(face(t, s)) * face(t, s); }, pressed(0, 1e6)});
  mesh(model, patches, 3 * 6 * 2 * 16, {.triangles = true}, Noise(1));
  const Matrix<Complex> x = solve<Complex>(model);
  Complex mean = 0;
  for (const Model::Element& element : model.regions[0].elements)
    mean -= value_of(dot(element.shape.normal(), element.displacement), x) /
            double(model.regions[0].elements.size());
  const Complex front(1, 2 * std::sqrt(rock.gamma()));
  EXPECT_LT(std::abs(mean / (1e6 * front / (4 * rock.shear_pa() * (front - 1.0))) - 1.0), 0.1);
}

TEST(Engineering, TheSoilCarriesTheWeightOfTheBricks) {
  Model model;
  model.add_region({1e8, 0.3}, false), model.add_region(kConcrete);
  const std::vector<Bricks::Cell> cells{{0, 0, 0}, {0, 0, 1}, {0, 1, 0}, {0, 1, 1}, {1, 0, 0}};
  const Bricks bricks(model, 1, kConcrete, {2, 3, 1}, cells);
  for (const Bricks::Cell& cell : std::span(cells).first(4)) bricks.rest_on(model, 0, cell);
  const Matrix<double> x = solve(model);
  double force_n = 0;
  for (const Model::Element& element : model.regions[0].elements)
    force_n += 6 * value_of(element.traction[2], x);
  EXPECT_NEAR(force_n / (-5 * 6 * 9.81 * kConcrete.density), 1, 1e-9);
}

std::vector<double> rows_of(const Example& example, Index first, Index count) {
  const Index numbers = count * numbers_per_entry(example.dtype());
  std::vector<double> a(numbers * example.n(), NAN), b(numbers, NAN);
  example.fill(first, a, b);
  return a;
}

// Machines that upload parts of one example must agree on it. Change the number only with a family.
TEST(Engineering, EveryModelHasItsOrderAndTheSameFiniteBitsInAnyRange) {
  std::uint64_t fingerprint = 0;
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    for (const Family& family : engineering_models(dtype)) {
      EXPECT_FALSE(make_example(family.name, family.min_n - 1, 1).ok());
      for (Seed seed = 1; seed <= 30; ++seed) {
        const Index n = family.min_n + Index(seed - 1) * 7, first = Noise(seed).below(0, n - 4);
        const auto example = make_example(family.name, n, seed).value();
        ASSERT_TRUE(example->n() == n && example->dtype() == dtype) << family.name;
        const std::vector<double> four = rows_of(*example, first, 4), last = rows_of(*example, first + 3, 1);
        ASSERT_TRUE(std::ranges::all_of(four, [](double entry) { return std::isfinite(entry); }))
            << family.name;
        ASSERT_TRUE(std::equal(last.rbegin(), last.rend(), four.rbegin())) << family.name;
        for (const double entry : four)
          fingerprint = Noise(fingerprint).bits(0) ^ std::bit_cast<std::uint64_t>(entry);
      }
    }
  }
  EXPECT_EQ(fingerprint, 1530078436668356812u);
}

}  // namespace
}  // namespace farsolve::examples::bem
