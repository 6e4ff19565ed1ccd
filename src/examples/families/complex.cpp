// Complex matrices. None is Hermitian or symmetric, so a missing or a spurious conjugation shows.

#include <array>

#include "examples/bem/electrical.hpp"
#include "examples/bem/helmholtz.hpp"
#include "examples/families/families.hpp"

namespace farsolve::examples {
namespace {

constexpr Index kSolutionBranch = -1, kPhaseBranch = -2;

Complex uniform(Noise noise, Index k) { return {noise.uniform(2 * k), noise.uniform(2 * k + 1)}; }

// b = A·x, rounded, for an x whose parts are between −1 and 1.
std::unique_ptr<Example> with_complex_solution(Index n, Noise noise,
                                               std::function<void(Index, ComplexRow)> formula) {
  return from_complex_equations(n, [n, x = noise.branch(kSolutionBranch), formula](Index i, ComplexRow row) {
    formula(i, row);
    Complex load = 0;
    for (Index j = 0; j < n; ++j) load += row[j] * uniform(x, j);
    return load;
  });
}

std::unique_ptr<Example> helmholtz(Index n, Noise noise) {
  return bem::discretise(bem::sonar_ping(n, noise), n);
}

std::unique_ptr<Example> random(Index n, Noise noise) {
  return with_complex_solution(
      n, noise, [=](Index i, ComplexRow row) { noise.branch(i).fill(numeric::as_reals(row)); });
}

// Every entry has modulus 1, so every candidate for the first pivot ties.
std::unique_ptr<Example> fourier(Index n, Noise noise) {
  return with_complex_solution(n, noise, [=](Index i, ComplexRow row) {
    for (Index j = 0; j < n; ++j) row[j] = phasor(double(i * j % n) / n + noise.uniform(i));
  });
}

// A real family's singular values: its matrix between two unitary ones. The right one mixes pairs of columns.
template <int Orders>
std::unique_ptr<Example> condition(Index n, Noise noise) {
  const std::shared_ptr<Example> real =
      make_example(fmt::format("large-condition-1e{}", Orders), n, noise.bits(0)).value();
  return with_complex_solution(n, noise, [=, phases = noise.branch(kPhaseBranch)](Index i, ComplexRow row) {
    std::vector<double> entries(n), load(1);
    real->fill(i, entries, load);
    for (Index j = 0; j < n; ++j) {
      const Index partner = n - 1 - j;
      const Complex mixed = partner == j ? entries[j] : Complex(0.6 * entries[j], 0.8 * entries[partner]);
      row[j] = mixed * phasor(phases.uniform(j) + phases.uniform(n + i));
    }
  });
}

// A floating body on soft springs, with a phase for each equation and each unknown.
template <int Orders>
std::unique_ptr<Example> on_springs(Index n, Noise noise) {
  const std::shared_ptr<Example> real =
      make_example(fmt::format("springs-1e-{}", Orders), n, noise.bits(0)).value();
  return from_complex_equations(n, [=, phases = noise.branch(kPhaseBranch)](Index i, ComplexRow row) {
    std::vector<double> entries(n), load(1);
    real->fill(i, entries, load);
    for (Index j = 0; j < n; ++j)
      row[j] = entries[j] * phasor(phases.uniform(n + i)) * phasor(phases.uniform(j));
    return load[0] * phasor(phases.uniform(n + i));
  });
}

// Exactly singular as stored. The rows are differences of random rows around a ring, each times a power of i.
std::unique_ptr<Example> singular(Index n, Noise noise) {
  constexpr std::array<Complex, 4> kUnits{{{1, 0}, {0, 1}, {-1, 0}, {0, -1}}};
  return with_complex_solution(n, noise, [=](Index i, ComplexRow row) {
    const Noise own = noise.branch(i), next = noise.branch((i + 1) % n);
    for (Index j = 0; j < n; ++j) row[j] = kUnits[i % 4] * (uniform(own, j) - uniform(next, j));
  });
}

constexpr Family kFamilies[] = {
    {"helmholtz", "BEM model of sound scattered by a spherical cavity in water; complex", Nature::regular,
     helmholtz},
    {"antennas", "moment-method model of an array of resonant dipoles; complex", Nature::regular,
     bem::antennas},
    {"complex-random", "both parts uniform in [-1, 1)", Nature::regular, random},
    {"fourier", "the discrete Fourier transform, with a phase for each row", Nature::regular, fourier},
    {"complex-condition-1e6", "geometric singular values, at any size", Nature::regular, condition<6>},
    {"complex-condition-1e10", "too ill-conditioned for complex64", Nature::regular, condition<10>},
    {"complex-springs-1e-10", "a barely supported body", Nature::regular, on_springs<10>},
    {"complex-springs-1e-14", "a body on springs too soft to hold it", Nature::borderline, on_springs<14>},
    {"complex-singular", "rank n - 1, with b in the range", Nature::singular, singular},
};

}  // namespace

std::span<const Family> complex_families() { return kFamilies; }

}  // namespace farsolve::examples
