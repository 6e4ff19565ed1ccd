#include <gtest/gtest.h>
#include <lapacke.h>

#include <numbers>

#include "examples/bem/helmholtz.hpp"

namespace farsolve::examples {
namespace {

using numeric::as_reals;
using std::numbers::pi;

lapack_complex_double* for_lapack(std::vector<Complex>& entries) {
  return reinterpret_cast<lapack_complex_double*>(entries.data());
}

struct ComplexDense {
  explicit ComplexDense(const Example& example) : n(example.n()), a(n * n), b(n) {
    example.fill(0, as_reals(std::span(a)), as_reals(std::span(b)));
  }
  ComplexDense(std::string_view name, Index n, Seed seed = 1)
      : ComplexDense(*make_example(name, n, seed).value()) {}

  std::vector<Complex> solution() const {
    std::vector<Complex> factors = a, x = b;
    std::vector<lapack_int> pivots(n);
    EXPECT_EQ(LAPACKE_zgesv(LAPACK_ROW_MAJOR, n, 1, for_lapack(factors), n, pivots.data(), for_lapack(x), 1),
              0);
    return x;
  }

  double reciprocal_condition() const {
    std::vector<Complex> copy = a;
    copy.resize(n * n + n);  // OpenBLAS's zgemv may read a little past the end
    std::vector<double> values(n);
    EXPECT_EQ(LAPACKE_zgesdd(LAPACK_COL_MAJOR, 'N', n, n, for_lapack(copy), n, values.data(), nullptr, 1,
                             nullptr, 1),
              0);
    return values.front() == 0 ? 0 : values.back() / values.front();
  }

  Index n;
  std::vector<Complex> a, b;
};

// ∂p/∂n on the sphere, by Rayleigh's series: −i/(ka²) · Σ (2l + 1)·iˡ·Pₗ(cos θ) / hₗ(ka).
Complex exact_flux(const bem::Scattering& scattering, bem::Vec normal) {
  const double ka = scattering.wavenumber * scattering.radius;
  const double cosine = std::clamp(dot(scattering.direction, normal), -1.0, 1.0);
  Complex sum = 0, power = 1;
  for (unsigned l = 0; l < ka + 25; ++l, power *= Complex(0, 1))
    sum += (2 * l + 1.0) * power * std::legendre(l, cosine) /
           Complex(std::sph_bessel(l, ka), std::sph_neumann(l, ka));
  return Complex(0, -1) / (ka * scattering.radius) * sum;
}

// Relative, in the mean square over the surface.
double error_of_model(const bem::Scattering& scattering, Index n) {
  const std::vector<Complex> flux = ComplexDense(*discretise(scattering, n)).solution();
  const std::vector<bem::Facet> facets = bem::cover_sphere(n);
  double error = 0, size = 0;
  for (Index i = 0; i < n; ++i) {
    const Complex exact = exact_flux(scattering, facets[i].centre);
    error += facets[i].area * std::norm(flux[i] - exact);
    size += facets[i].area * std::norm(exact);
  }
  testing::Test::RecordProperty(fmt::format("error_at_{}", n),
                                fmt::format("{:.3g}", std::sqrt(error / size)));
  return std::sqrt(error / size);
}

TEST(Helmholtz, ConvergesToRayleighsSeriesEvenWhereTheInsideResonates) {
  const bem::Scattering at_resonance{.radius = 2, .wavenumber = pi / 2, .direction = {0.6, 0, 0.8}};
  const double coarse = error_of_model(at_resonance, 301), fine = error_of_model(at_resonance, 1204);
  EXPECT_LT(coarse, 0.02);
  EXPECT_LT(fine, coarse / 3);
}

TEST(Helmholtz, TheExampleResolvesItsWave) {
  for (const Index n : {100, 1000}) EXPECT_LT(error_of_model(bem::sonar_ping(n, Noise(n)), n), 0.03);
}

TEST(Phasor, AgreesWithTheLibrary) {
  for (double turns = -3; turns < 3; turns += 1.0 / 1024 + 1.0 / 8192) {
    const Complex exact(std::polar(1.0L, 2 * std::numbers::pi_v<long double> * turns));
    EXPECT_LT(std::abs(phasor(turns) - exact), 2e-15) << turns;
  }
}

TEST(ComplexFamilies, AreAsSingularAsTheyClaimAtEverySize) {
  for (const Family& family : catalogue(pb::COMPLEX128)) {
    if (family.nature == Nature::borderline) continue;
    for (const Index n : {1, 2, 3, 5, 6, 7, 24, 41, 130}) {
      const double reciprocal = ComplexDense(family.name, n, n).reciprocal_condition();
      EXPECT_TRUE(family.nature == Nature::singular ? reciprocal < 1e-15 : reciprocal > 1e-11)
          << family.name << ", n = " << n << ": " << reciprocal;
    }
  }
  EXPECT_NEAR(ComplexDense("complex-condition-1e6", 51).reciprocal_condition(), 1e-6, 1e-12);
}

// Machines that upload parts of one example must agree on it. Change the number only with a family.
TEST(ComplexFamilies, GiveTheSameBitsRowByRowOnEveryMachine) {
  constexpr Index n = 203;
  std::uint64_t fingerprint = 0;
  for (const Family& family : catalogue(pb::COMPLEX128)) {
    const ComplexDense whole(family.name, n);
    const auto example = make_example(family.name, n, 1).value();
    for (Index i = 0; i < n; ++i) {
      std::vector<Complex> equation(n + 1);
      example->fill(i, as_reals(std::span(equation).first(n)), as_reals(std::span(equation).last(1)));
      ASSERT_TRUE(std::equal(&equation[0], &equation[n], &whole.a[i * n]) && equation[n] == whole.b[i]);
      for (const double part : as_reals(std::span(equation)))
        fingerprint = Noise(fingerprint).bits(0) ^ std::bit_cast<std::uint64_t>(part);
    }
    EXPECT_NE(whole.a, ComplexDense(family.name, n, 2).a) << family.name;
  }
  EXPECT_EQ(fingerprint, 12912842537656186779u);
}

}  // namespace
}  // namespace farsolve::examples
