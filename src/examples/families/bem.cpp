#include "examples/bem/collocation.hpp"
#include "examples/bem/structures.hpp"
#include "examples/families/families.hpp"

namespace farsolve::examples {
namespace {

template <bem::Structure (*build)(Noise)>
std::unique_ptr<Example> model(Index n, Noise noise) {
  return bem::discretise(build(noise), n);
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
};

}  // namespace

std::span<const Family> bem_families() { return kFamilies; }

}  // namespace farsolve::examples
