#include "examples/bem/far_field.hpp"

#include <algorithm>
#include <cstddef>

#include "core/vectorize.hpp"

namespace farsolve::examples::bem {
namespace {

// From this many diameters away, an element is integrated by its centre alone.
constexpr double kFarDiameters = 6;

using Kind = FarField::Kind;

template <int kAxis, Kind kKind>
[[gnu::always_inline]] inline void compute_rows(Kelvin kelvin, Vec source,
                                                const FarField::Elements& __restrict elements,
                                                FarField::Influences& __restrict out) {
  std::int64_t near = 0;
  for (Index k = 0; k < FarField::kRun; ++k) {
    const Vec r = elements.centre[k] - source;
    const double area = elements.area[k];
    Influence influence =
        Influence::of({kelvin.displacement(r, area), kelvin.traction(r, elements.normal[k], area)},
                      kKind == Kind::any && elements.supported[k] != 0, elements.given[k]);
    if (kKind == Kind::unloaded) influence.given = {};  // a zero of either sign leaves a sum as it is
    if (kAxis == 0 || kAxis == FarField::kAllAxes) out.rows[0].set(k, influence, 0);
    if (kAxis == 1 || kAxis == FarField::kAllAxes) out.rows[1].set(k, influence, 1);
    if (kAxis == 2 || kAxis == FarField::kAllAxes) out.rows[2].set(k, influence, 2);
    out.is_near[k] = norm(r) < elements.far_from[k] ? 1 : 0;
    near += norm(r) < elements.far_from[k];
  }
  out.has_near = near > 0;
}

template <Kind kKind>
[[gnu::always_inline]] inline void compute_kind(Kelvin kelvin, Vec source, int axis,
                                                const FarField::Elements& __restrict elements,
                                                FarField::Influences& __restrict out) {
  if (axis == 0) return compute_rows<0, kKind>(kelvin, source, elements, out);
  if (axis == 1) return compute_rows<1, kKind>(kelvin, source, elements, out);
  if (axis == 2) return compute_rows<2, kKind>(kelvin, source, elements, out);
  compute_rows<FarField::kAllAxes, kKind>(kelvin, source, elements, out);
}

FARSOLVE_VECTORIZED void compute_run(Kelvin kelvin, Vec source, int axis, Kind kind,
                                     const FarField::Elements& __restrict elements,
                                     FarField::Influences& __restrict out) {
  if (kind == Kind::unloaded) return compute_kind<Kind::unloaded>(kelvin, source, axis, elements, out);
  if (kind == Kind::free) return compute_kind<Kind::free>(kelvin, source, axis, elements, out);
  compute_kind<Kind::any>(kelvin, source, axis, elements, out);
}

}  // namespace

FarField::FarField(const Kelvin& kelvin, const std::vector<Element>& elements)
    : kelvin_(kelvin), runs_(ceil_div(std::ssize(elements), kRun)), kinds_(runs_.size(), Kind::unloaded) {
  for (Index e = 0; const Element& element : elements) {
    const bool is_loaded = element.given.x != 0 || element.given.y != 0 || element.given.z != 0;
    kinds_[e / kRun] = std::max(kinds_[e / kRun], element.supported ? Kind::any
                                                  : is_loaded       ? Kind::free
                                                                    : Kind::unloaded);
    Elements& run = runs_[e / kRun];
    const Index k = e++ % kRun;
    run.centre.set(k, element.centre), run.normal.set(k, element.normal), run.given.set(k, element.given);
    run.area[k] = element.area, run.far_from[k] = kFarDiameters * element.diameter;
    run.supported[k] = element.supported;
  }
}

void FarField::compute(Vec source, Index run, int axis, Influences& out) const {
  // A large mesh outgrows the cache, and the processor does not foresee a run's twelve short arrays.
  if (const Index next = run + 1; next < std::ssize(runs_)) {
    const std::size_t used = kinds_[next] == Kind::unloaded ? offsetof(Elements, given) : sizeof(Elements);
    for (std::size_t at = 0; at < used; at += 64)
      __builtin_prefetch(reinterpret_cast<const char*>(&runs_[next]) + at);
  }
  compute_run(kelvin_, source, axis, kinds_[run], runs_[run], out);
}

}  // namespace farsolve::examples::bem
