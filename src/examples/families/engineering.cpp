#include "examples/models/designs.hpp"

namespace farsolve::examples {
namespace {

std::unique_ptr<Example> numbered(bem::Model model, Noise noise) {
  bem::Numbering numbering = bem::Numbering::draw(model, noise.branch(-1));
  return bem::assemble(std::move(model), std::move(numbering));
}

template <bem::Model (*design)(Index, Noise)>
std::unique_ptr<Example> at_rest(Index n, Noise noise) {
  return numbered(design(n, noise), noise);
}

// With from `Fewest` to `Most` elements to a wavelength.
template <bem::Model (*design)(Index, Noise, double), int Fewest, int Most>
std::unique_ptr<Example> harmonic(Index n, Noise noise) {
  return numbered(design(n, noise, noise.between(-2, Fewest, Most)), noise);
}

constexpr Family family(std::string_view name, std::string_view description, decltype(Family::make) make) {
  return {.name = name,
          .description = description,
          .nature = Nature::regular,
          .make = make,
          .min_n = bem::kFewestUnknowns};
}

constexpr Family kReal[] = {
    family("hollow-section", "a steel box section with walls of 2 to 8 mm, on a graded mesh",
           at_rest<bem::hollow_section>),
    family("pipe-bend", "a thin-walled elbow under pressure", at_rest<bem::pipe_bend>),
    family("slit", "a crack whose two faces nearly coincide", at_rest<bem::slit>),
    family("cracks", "up to three cracks, by the dual method", at_rest<bem::cracks>),
    family("i-beam", "a steel cantilever with a web of 6 to 12 mm", at_rest<bem::i_beam>),
    family("coil", "a helical spring of two to five turns", at_rest<bem::coil>),
    family("shell-roof", "a thin, doubly curved roof of concrete", at_rest<bem::shell_roof>),
    family("pile", "a concrete pile in soft soil", at_rest<bem::pile>),
    family("bearing", "rubber pads between steel plates", at_rest<bem::bearing>),
    family("layers", "up to four bonded regions, from soil to steel", at_rest<bem::layers>),
    family("coating", "a thin ceramic skin on a block", at_rest<bem::coating>),
    family("inclusions", "eight hard or soft grains in resin", at_rest<bem::inclusions>),
    family("penalty-ties", "two blocks tied by penalties of 1e4 to 1e9, with inclined rollers",
           at_rest<bem::penalty_ties>),
    family("unmatched-ties", "penalties of 1e3 to 1e8 between meshes that do not match",
           at_rest<bem::unmatched_ties>),
    family("contact-springs", "two blocks joined by very stiff springs", at_rest<bem::contact_springs>),
    family("footings", "rigid footings on soil, with dense constraints", at_rest<bem::footings>),
    family("raft", "a building of sparse finite elements on dense soil", at_rest<bem::raft>),
};

constexpr Family kComplex[] = {
    family("valley", "elastic waves in a basin of sediments, 6 to 60 elements a wavelength; complex",
           harmonic<bem::valley, 6, 60>),
    family("valley-top", "the same at the top of a sweep: 6 elements a wavelength; complex",
           harmonic<bem::valley, 6, 6>),
    family("tunnel", "elastic waves round a lined tunnel, 6 to 12 elements a wavelength; complex",
           harmonic<bem::tunnel, 6, 12>),
};

}  // namespace

std::span<const Family> engineering_models(Dtype dtype) {
  return dtype == pb::COMPLEX128 ? std::span<const Family>(kComplex) : kReal;
}

}  // namespace farsolve::examples
