#include "examples/models/designs.hpp"

namespace farsolve::examples::bem {
namespace {

// The faces of the image of the unit cube, in the order of box().
std::vector<Patch> bent_box(Index region, const std::function<Vec(Vec)>& bend) {
  std::vector<Patch> patches;
  for (const Surface& face : box({}, {1, 1, 1}))
    patches.push_back({[=](double s, double t) { return bend(face(s, t)); }, loaded(region)});
  return patches;
}

}  // namespace

// A cantilever along z.
Model i_beam(Index n, Noise noise) {
  Draws draw(noise);
  const double x = draw.about(0.08), y = draw.about(0.15), web = draw.between(0.003, 0.006),
               inner = y - draw.between(0.01, 0.02), length = draw.between(1.5, 4);
  Model model;
  const Index steel = model.add_region(kSteel);
  std::vector<Vec> outline{{x, -y, 0},      {x, -inner, 0}, {web, -inner, 0},
                           {web, inner, 0}, {x, inner, 0},  {x, y, 0}};
  for (int k = 0; k < 6; ++k) outline.push_back(-1 * outline[k]);
  std::vector<Patch> patches;
  for (int k = 0; k < 12; ++k)
    patches.push_back(
        {rectangle(outline[k], outline[(k + 1) % 12] - outline[k], {0, 0, length}), loaded(steel)});
  for (const auto& plate :
       {box({-x, -y, 0}, {x, -inner, length}), box({-web, -inner, 0}, {web, inner, length}),
        box({-x, inner, 0}, {x, y, length})})
    patches.push_back({plate[4], fixed(steel)}), patches.push_back({plate[5], loaded(steel, {0, -2e6, 0})});
  draw.mesh(model, patches, n);
  return model;
}

// Of square wire, and held at one end.
Model coil(Index n, Noise noise) {
  Draws draw(noise);
  const double radius = draw.about(0.02), wire = radius * draw.between(0.2, 0.35), turns = draw.between(2, 5);
  Model model;
  const Index steel = model.add_region(kSteel);
  std::vector<Patch> patches = bent_box(steel, [=](Vec at) {
    const auto [x, y] = on_circle(turns * at.y);
    return Vec{(radius + wire * at.x) * x, (radius + wire * at.x) * y, wire * (at.z + 2.5 * turns * at.y)};
  });
  patches[2].condition = fixed(steel), patches[3].condition = loaded(steel, {0, 0, -1e6});
  draw.mesh(model, patches, n, {.triangles = true, .scattered = draw.either()});
  return model;
}

// A doubly curved roof under snow, which stands on two of its edges.
Model shell_roof(Index n, Noise noise) {
  Draws draw(noise);
  const double span = draw.about(20), width = draw.about(14), rise = draw.between(1, 4),
               thickness = draw.between(0.1, 0.3);
  Model model;
  const Index concrete = model.add_region(kConcrete);
  std::vector<Patch> patches = bent_box(concrete, [=](Vec at) {
    return Vec{span * at.x, width * at.y,
               rise * (4 * at.x * (1 - at.x) - at.y * (1 - at.y)) + thickness * at.z};
  });
  patches[0].condition = patches[1].condition = fixed(concrete);
  patches[5].condition = loaded(concrete, {0, 0, -2e3});
  draw.mesh(model, patches, n, {.grading = draw.either(), .triangles = true, .scattered = draw.either()});
  return model;
}

// It floats in a block of soil, and is pushed at its head.
Model pile(Index n, Noise noise) {
  Draws draw(noise);
  const double half = draw.about(0.25), depth = draw.between(4, 9), reach = draw.about(3);
  Model model;
  const Index concrete = model.add_region(kConcrete),
              soil = model.add_region({draw.power_of_ten(6.7, 8.3), draw.between(0.3, 0.48)});
  const bool shared = draw.either();
  std::vector<Patch> patches;
  const auto shaft = box({-half, -half, -depth}, {half, half, 0}),
             ground = box({-reach, -reach, -depth - reach}, {reach, reach, 0});
  for (int side = 0; side < 5; ++side) {
    patches.push_back({shaft[side], bonded(concrete, soil, shared), 3});
    patches.push_back({ground[side], side < 4 ? on_rollers(soil, side / 2) : fixed(soil)});
  }
  patches.push_back({shaft[5], loaded(concrete, {1e5, 0, -2e6}), 3});
  for (const Vec out : {kAxes[0], kAxes[1], -1 * kAxes[0], -1 * kAxes[1]}) {
    const Vec left{-out.y, out.x, 0};
    patches.push_back(
        {rectangle(half * (out - left), (reach - half) * out, (reach + half) * left), loaded(soil), 2});
  }
  draw.mesh(model, patches, n);
  return model;
}

}  // namespace farsolve::examples::bem
