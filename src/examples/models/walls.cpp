#include "examples/complex_formula.hpp"
#include "examples/formula.hpp"
#include "examples/models/designs.hpp"

namespace farsolve::examples::bem {
namespace {

// Held at its foot, and pulled at its head.
std::vector<Patch> specimen(Index region, Vec size) {
  std::vector<Patch> patches;
  for (const Surface& face : box({}, size)) patches.push_back({face, loaded(region)});
  patches[4].condition = fixed(region);
  patches[5].condition = loaded(region, {0, 0, 1e8});
  return patches;
}

}  // namespace

double Draws::power_of_ten(double low, double high) { return examples::power_of_ten(between(low, high)); }

std::array<double, 2> on_circle(double turns) {
  const Complex point = phasor(turns);
  return {point.real(), point.imag()};
}

// A cantilever along z.
Model hollow_section(Index n, Noise noise) {
  Draws draw(noise);
  const double width = draw.about(0.2), depth = draw.about(0.12), length = draw.between(0.6, 2),
               wall = draw.between(0.002, 0.008);
  Model model;
  const Index steel = model.add_region(kSteel);
  const auto outside = box({}, {width, depth, length}),
             inside = box({wall, wall, 0}, {width - wall, depth - wall, length});
  std::vector<Patch> patches;
  for (int side = 0; side < 4; ++side) patches.push_back({outside[side], loaded(steel)});
  for (int side = 0; side < 4; ++side) patches.push_back({flipped(inside[side]), loaded(steel)});
  const std::array<Vec, 2> rim[] = {{Vec{0, 0, 0}, Vec{width, wall, length}},
                                    {Vec{0, depth - wall, 0}, Vec{width, depth, length}},
                                    {Vec{0, wall, 0}, Vec{wall, depth - wall, length}},
                                    {Vec{width - wall, wall, 0}, Vec{width, depth - wall, length}}};
  for (const auto& [low, high] : rim) {
    patches.push_back({box(low, high)[4], fixed(steel)});
    patches.push_back({box(low, high)[5], loaded(steel, {0, -2e6, 0})});
  }
  Style style = Style::draw(draw.branch());
  style.grading = draw.either() ? 1 : 2;
  draw.mesh(model, patches, n, style);
  return model;
}

// A quarter of a torus under inner pressure, held at one end.
Model pipe_bend(Index n, Noise noise) {
  Draws draw(noise);
  const double radius = draw.about(0.15), bend = radius * draw.between(2, 5),
               bore = radius * draw.between(0.92, 0.98);
  const auto at = [=](double from_axis, double around, double along) {
    const auto [out, up] = on_circle(around);
    const auto [x, y] = on_circle(along / 4);
    return Vec{(bend + from_axis * out) * x, (bend + from_axis * out) * y, from_axis * up};
  };
  Model model;
  const Index steel = model.add_region(kSteel);
  const auto rim = [=](double along) -> Surface {
    return [=](double s, double t) { return at(bore + s * (radius - bore), t, along); };
  };
  const Patch patches[] = {{[=](double s, double t) { return at(radius, t, s); }, loaded(steel)},
                           {[=](double s, double t) { return at(bore, s, t); }, pressed(steel, 5e6)},
                           {rim(0), fixed(steel)},
                           {flipped(rim(1)), loaded(steel)}};
  Style style = Style::draw(draw.branch());
  style.grading = 0;
  draw.mesh(model, patches, n, style);
  return model;
}

// The crack is a flat cavity, so the rows of its two faces are nearly the same.
Model slit(Index n, Noise noise) {
  Draws draw(noise);
  const Vec size{draw.about(0.1), draw.about(0.1), draw.about(0.12)};
  const double gap = size.x * draw.power_of_ten(-6, -3);
  Model model;
  const Index steel = model.add_region(kSteel);
  std::vector<Patch> patches = specimen(steel, size);
  const auto cavity =
      box({0.2 * size.x, 0.25 * size.y, 0.5 * size.z}, {0.8 * size.x, 0.75 * size.y, 0.5 * size.z + gap});
  const Condition both{6, [=](Model& to, const Quad& floor) {
                         Quad roof = flipped(floor);
                         for (Vec& corner : roof.corners) corner.z += gap;
                         loaded(steel).apply(to, floor), loaded(steel).apply(to, roof);
                       }};
  patches.push_back({flipped(cavity[4]), both, 2});
  for (int side = 0; side < 4; ++side) patches.push_back({flipped(cavity[side]), loaded(steel), 2});
  Style style = Style::draw(draw.branch());
  style.grading = std::min(style.grading, 1);
  draw.mesh(model, patches, n, style);
  return model;
}

// By the dual method: Mi and Aliabadi, Eng. Anal. Bound. Elem. 10 (1992).
Model cracks(Index n, Noise noise) {
  Draws draw(noise);
  const Vec size{draw.about(0.1), draw.about(0.1), draw.about(0.15)};
  Model model;
  const Index steel = model.add_region(kSteel);
  std::vector<Patch> patches = specimen(steel, size);
  const Condition both{6, [=](Model& to, const Quad& shape) {
                         to.add_element(steel, shape, to.add_unknowns(steel, Kind::displacement), {},
                                        Identity::first_face);
                         to.add_element(steel, flipped(shape), to.add_unknowns(steel, Kind::displacement), {},
                                        Identity::second_face);
                       }};
  const int count = int(draw.between(1, 4));
  for (int k = 1; k <= count; ++k) {
    const Vec along{draw.about(0.5) * size.x, 0, draw.between(-0.08, 0.08) * size.z},
        across{0, draw.about(0.4) * size.y, draw.between(-0.08, 0.08) * size.z};
    const Vec centre{size.x / 2, size.y / 2, size.z * k / (count + 1)};
    patches.push_back({rectangle(centre - 0.5 * (along + across), along, across), both, 2});
  }
  draw.mesh(model, patches, n);
  return model;
}

}  // namespace farsolve::examples::bem
