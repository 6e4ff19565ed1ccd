#include "examples/bem/far_field.hpp"

#include "core/vectorize.hpp"

namespace farsolve::examples::bem {
namespace {

// From this many diameters away, an element is integrated by its centre alone.
constexpr double kFarDiameters = 6;

FARSOLVE_VECTORIZED void compute_run(Kelvin kelvin, Vec source, const FarField::Elements& __restrict elements,
                                     FarField::Influences& __restrict out) {
  for (Index k = 0; k < FarField::kRun; ++k) {
    const Vec r = elements.centre[k] - source;
    const double area = elements.area[k];
    const Influence influence =
        Influence::of({kelvin.displacement(r, area), kelvin.traction(r, elements.normal[k], area)},
                      elements.supported[k] != 0, elements.given[k]);
    out.block.set(k, influence.block), out.given.set(k, influence.given), out.h.set(k, influence.h);
    out.is_near[k] = norm(r) < elements.far_from[k] ? 1 : 0;
  }
}

}  // namespace

FarField::FarField(const Kelvin& kelvin, const std::vector<Element>& elements)
    : kelvin_(kelvin), runs_(ceil_div(std::ssize(elements), kRun)) {
  for (Index e = 0; const Element& element : elements) {
    Elements& run = runs_[e / kRun];
    const Index k = e++ % kRun;
    run.centre.set(k, element.centre), run.normal.set(k, element.normal), run.given.set(k, element.given);
    run.area[k] = element.area, run.far_from[k] = kFarDiameters * element.diameter;
    run.supported[k] = element.supported;
  }
}

void FarField::compute(Vec source, Index run, Influences& out) const {
  compute_run(kelvin_, source, runs_[run], out);
}

}  // namespace farsolve::examples::bem
