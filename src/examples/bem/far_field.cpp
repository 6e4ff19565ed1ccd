#include "examples/bem/far_field.hpp"

#include <algorithm>
#include <cstddef>

#include "core/vectorize.hpp"

namespace farsolve::examples::bem {
namespace {

// From this many diameters away, an element is integrated by its centre alone.
constexpr double kFarDiameters = 6;

using Kind = FarField::Kind;
using Elements = FarField::Elements;
using Influences = FarField::Influences;

// The roots and quotients come first, since all else would wait for each. Returns whether any is within
// reach.
[[gnu::always_inline]] inline bool invert_distances(Vec source, const Elements& __restrict elements,
                                                    double reach, FarField::Numbers& __restrict inverses) {
  std::int64_t within = 0;
  for (Index k = 0; k < FarField::kRun; ++k) {
    const double distance = norm(elements.centre[k] - source);
    inverses[k] = 1 / distance, within += distance < reach;
  }
  return within > 0;
}

// A large mesh outgrows the cache, and the processor does not foresee a run's short arrays. So the next run
// is fetched meanwhile.
template <int kAxis, Kind kKind>
[[gnu::always_inline]] inline void compute_rows(Kelvin kelvin, Vec source,
                                                const Elements& __restrict elements,
                                                const FarField::Numbers& __restrict inverses,
                                                const Elements& next, Influences& __restrict out) {
  constexpr Index kLine = 8, kStep = 16;
  constexpr std::size_t kUsed = kKind.has_loads      ? offsetof(Elements, far_from)
                                : kKind.has_supports ? offsetof(Elements, given)
                                                     : offsetof(Elements, supported);
  for (Index first = 0; first < FarField::kRun; first += kStep) {
#pragma GCC unroll 32
    for (std::size_t line = 0; line < kUsed / sizeof inverses * (kStep / kLine); ++line)
      __builtin_prefetch(reinterpret_cast<const char*>(&next) + kUsed / FarField::kRun * first + 64 * line);
    for (Index k = first; k < first + kStep; ++k) {
      const Vec r = elements.centre[k] - source;
      const double area = elements.area[k];
      const Influence influence =
          Influence::of({kelvin.displacement(r, inverses[k], area),
                         kelvin.traction(r, inverses[k], elements.normal[k], area)},
                        kKind.has_supports && elements.supported[k] != 0, elements.given[k]);
      if (kAxis == 0 || kAxis == FarField::kAllAxes) out.rows[0].set(k, influence, 0, kKind);
      if (kAxis == 1 || kAxis == FarField::kAllAxes) out.rows[1].set(k, influence, 1, kKind);
      if (kAxis == 2 || kAxis == FarField::kAllAxes) out.rows[2].set(k, influence, 2, kKind);
    }
  }
}

template <Kind kKind>
[[gnu::always_inline]] inline void compute_kind(int axis, auto&... rest) {
  if (axis == 0) return compute_rows<0, kKind>(rest...);
  if (axis == 1) return compute_rows<1, kKind>(rest...);
  if (axis == 2) return compute_rows<2, kKind>(rest...);
  compute_rows<FarField::kAllAxes, kKind>(rest...);
}

FARSOLVE_VECTORIZED void compute_run(Kelvin kelvin, Vec source, int axis, double reach,
                                     const Elements& __restrict elements, const Elements& next,
                                     Influences& __restrict out) {
  alignas(64) FarField::Numbers inverses;
  out.has_near = invert_distances(source, elements, reach, inverses);
  if (out.has_near) {
    for (Index k = 0; k < FarField::kRun; ++k)
      out.is_near[k] = norm(elements.centre[k] - source) < elements.far_from[k] ? 1 : 0;
  }
  const auto [has_supports, has_loads] = out.kind;
  if (has_supports && has_loads)
    return compute_kind<Kind{true, true}>(axis, kelvin, source, elements, inverses, next, out);
  if (has_supports)
    return compute_kind<Kind{true, false}>(axis, kelvin, source, elements, inverses, next, out);
  if (has_loads) return compute_kind<Kind{false, true}>(axis, kelvin, source, elements, inverses, next, out);
  compute_kind<Kind{}>(axis, kelvin, source, elements, inverses, next, out);
}

}  // namespace

FarField::FarField(const Kelvin& kelvin, const std::vector<Element>& elements)
    : kelvin_(kelvin), runs_(ceil_div(std::ssize(elements), kRun)), outlines_(runs_.size()) {
  for (Index e = 0; const Element& element : elements) {
    Outline& outline = outlines_[e / kRun];
    Elements& run = runs_[e / kRun];
    const Index k = e++ % kRun;
    run.centre.set(k, element.centre), run.normal.set(k, element.normal), run.given.set(k, element.given);
    run.area[k] = element.area, run.far_from[k] = kFarDiameters * element.diameter;
    run.supported[k] = element.supported;
    outline.kind.has_supports |= element.supported;
    outline.kind.has_loads |= element.given.x != 0 || element.given.y != 0 || element.given.z != 0;
    outline.far_from = std::max(outline.far_from, run.far_from[k]);
  }
}

void FarField::compute(Vec source, Index run, int axis, Influences& out) const {
  out.kind = outlines_[run].kind;
  compute_run(kelvin_, source, axis, outlines_[run].far_from, runs_[run],
              runs_[std::min(run + 1, std::ssize(runs_) - 1)], out);
}

}  // namespace farsolve::examples::bem
