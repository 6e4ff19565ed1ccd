#include "examples/bem/collocation.hpp"
#include "examples/bem/electrical.hpp"
#include "examples/bem/structures.hpp"
#include "examples/families/families.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples {
namespace {

template <bem::Structure (*build)(Noise)>
std::unique_ptr<Example> model(Index n, Noise noise) {
  return bem::discretise(build(noise), n);
}

// The dam without supports, pushed from one side, after `alter` has changed each of its rows.
std::unique_ptr<Example> altered_adrift_dam(Index n, Noise noise, RowFormula alter) {
  const std::shared_ptr<Example> adrift = model<bem::adrift_dam>(n, noise);
  return from_equations(n, [=](Index i, Row row) {
    double load = 0;
    adrift->fill(i, row, {&load, 1});
    alter(i, row);
    return load;
  });
}

// Each entry is off by about 2e-13 of itself, as quadrature would leave it.
std::unique_ptr<Example> noisy(Index n, Noise noise) {
  return altered_adrift_dam(n, noise, [=](Index i, Row row) {
    const Noise errors = noise.branch(i);
    for (Index j = 0; j < n; ++j) row[j] *= 1 + 3.5e-13 * errors.uniform(j);
  });
}

// Every unknown hangs on a spring that is so many orders of magnitude softer than the body.
template <int Orders>
std::unique_ptr<Example> on_springs(Index n, Noise noise) {
  const double stiffness = noise.between(-1, 1, 1.2) * power_of_ten(-Orders);
  return altered_adrift_dam(n, noise, [=](Index i, Row row) { row[i] += stiffness; });
}

// Every fourth unknown is held by a huge diagonal entry.
std::unique_ptr<Example> on_penalties(Index n, Noise noise) {
  return altered_adrift_dam(n, noise, [](Index i, Row row) { row[i] += i % 4 == 0 ? 1e20 : 0; });
}

constexpr Family kFamilies[] = {
    {"dam", "BEM model of a concrete gravity dam under water load, in SI units", Nature::regular,
     model<bem::dam>},
    {"bridge", "BEM model of a concrete box girder under traffic", Nature::regular, model<bem::bridge>},
    {"thin-walled", "BEM model of a steel channel with 4 mm walls", Nature::regular, model<bem::channel>},
    {"unsupported-balanced", "BEM model without supports, under pressure all round", Nature::singular,
     model<bem::submerged_dam>},
    {"unsupported-unbalanced", "BEM model without supports, pushed from one side", Nature::singular,
     model<bem::adrift_dam>},
    {"unsupported-noisy", "BEM model without supports, with errors of 2e-13 in its entries",
     Nature::borderline, noisy},
    {"springs-1e-14", "BEM model on springs too soft to hold it", Nature::borderline, on_springs<14>},
    {"springs-1e-10", "BEM model that is barely supported, by soft springs", Nature::regular, on_springs<10>},
    {"penalty-supports", "BEM model held by diagonal entries of 1e20", Nature::regular, on_penalties},
    {"conductors", "BEM model of charged spheres, with a Lagrange multiplier for each", Nature::regular,
     bem::conductors},
};

}  // namespace

std::span<const Family> bem_families() { return kFamilies; }

}  // namespace farsolve::examples
