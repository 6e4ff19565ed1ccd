#include <algorithm>

#include "examples/models/designs.hpp"

namespace farsolve::examples::bem {
namespace {

using Joint = std::function<Condition(Index lower, Index upper)>;

// The model's regions, one on another, held underneath and pushed at the top.
std::vector<Patch> stack(Vec plan, std::span<const double> heights, const Joint& joint) {
  std::vector<Patch> patches;
  double level = 0;
  for (Index region = 0; region < std::ssize(heights); level += heights[region++]) {
    const auto faces = box({0, 0, level}, {plan.x, plan.y, level + heights[region]});
    if (region == 0) patches.push_back({faces[4], fixed(region)});
    for (int side = 0; side < 4; ++side) patches.push_back({faces[side], loaded(region)});
    patches.push_back({faces[5], region + 1 < std::ssize(heights) ? joint(region, region + 1)
                                                                  : loaded(region, {1e5, 0, -1e6})});
  }
  return patches;
}

// One of a cube's faces, blown out onto a sphere.
Surface on_sphere(const Surface& face, Vec centre, double radius) {
  return [=](double s, double t) { return centre + radius / norm(face(s, t)) * face(s, t); };
}

}  // namespace

// Each is as soft as soil, as stiff as steel, or anything between.
Model layers(Index n, Noise noise) {
  Draws draw(noise);
  Model model;
  std::vector<double> heights(std::size_t(draw.between(2, 5)));
  for (double& height : heights) {
    height = draw.between(0.4, 1.5);
    model.add_region({draw.power_of_ten(7.5, 11.3), draw.between(0.15, 0.45)});
  }
  const bool shared = draw.either();
  const Vec plan{draw.about(2), draw.about(1.5), 0};
  draw.mesh(model,
            stack(plan, heights, [=](Index lower, Index upper) { return bonded(lower, upper, shared); }), n);
  return model;
}

// Nearly incompressible rubber between steel plates.
Model bearing(Index n, Noise noise) {
  Draws draw(noise);
  Model model;
  const Solid rubber{draw.between(2e6, 5e6), draw.between(0.47, 0.499)};
  const double pad = draw.between(0.012, 0.03), plate = draw.between(0.004, 0.012);
  std::vector<double> heights;
  for (const bool is_rubber : {false, true, false, true, false})
    model.add_region(is_rubber ? rubber : kSteel), heights.push_back(is_rubber ? pad : plate);
  const bool shared = draw.either();
  const Vec plan{draw.about(0.2), draw.about(0.15), 0};
  draw.mesh(model,
            stack(plan, heights, [=](Index lower, Index upper) { return bonded(lower, upper, shared); }), n);
  return model;
}

// A ceramic skin on a block of metal or polymer.
Model coating(Index n, Noise noise) {
  Draws draw(noise);
  Model model;
  model.add_region({draw.power_of_ten(9.3, 11.3), 0.33});
  model.add_region({draw.about(380e9), 0.22});
  const double heights[] = {draw.about(0.01), 0.02 * draw.power_of_ten(-2.7, -1.7)};
  const bool shared = draw.either();
  const Vec plan{draw.about(0.02), draw.about(0.02), 0};
  draw.mesh(model,
            stack(plan, heights, [=](Index lower, Index upper) { return bonded(lower, upper, shared); }), n);
  return model;
}

// Eight grains in a cube of resin, which stands on rollers on three sides.
Model inclusions(Index n, Noise noise) {
  constexpr double kEdge = 1e-3;
  Draws draw(noise);
  Model model;
  const Index resin = model.add_region({draw.about(3e9), 0.35});
  std::vector<Patch> patches;
  for (int side = 0; const Surface& face : box({}, {kEdge, kEdge, kEdge})) {
    patches.push_back(
        {face, side % 2 == 0 ? on_rollers(resin, side / 2) : pressed(resin, side == 5 ? 1e7 : 0)});
    ++side;
  }
  for (int k = 0; k < 8; ++k) {
    const Index grain = model.add_region({draw.power_of_ten(7, 11.6), 0.25});
    const Vec centre = 0.25 * kEdge * Vec{1.0 + (k & 1) * 2, 1.0 + (k & 2), 1.0 + (k & 4) / 2};
    const double radius = draw.between(0.12, 0.23) * kEdge;
    for (const Surface& face : box({-1, -1, -1}, {1, 1, 1}))
      patches.push_back({on_sphere(face, centre, radius), bonded(grain, resin, true)});
  }
  draw.mesh(model, patches, n, {.triangles = true, .scattered = draw.either()});
  return model;
}

// Two blocks are tied as a finite-element code would do it, by large terms in the rows of both. One side
// slides on an incline, in the same way.
Model penalty_ties(Index n, Noise noise) {
  Draws draw(noise);
  Model model;
  model.add_region(kConcrete), model.add_region(kSteel);
  const double penalty = draw.power_of_ten(4, 9), heights[] = {draw.about(1), draw.about(0.8)};
  const Joint tie = [=](Index lower, Index upper) -> Condition {
    return {6, [=](Model& to, const Quad& shape) {
              const Field u = to.add_unknowns(lower, Kind::displacement),
                          v = to.add_unknowns(upper, Kind::displacement);
              to.add_to_equations(to.add_element(lower, shape, u, {}), penalty * (u + -1 * v));
              to.add_to_equations(to.add_element(upper, flipped(shape), v, {}), penalty * (v + -1 * u));
            }};
  };
  const Vec plan{draw.about(1.2), draw.about(1), 0};
  std::vector<Patch> patches = stack(plan, heights, tie);
  const auto [x, z] = on_circle(draw.between(0.03, 0.12));
  patches[1].condition.apply = [=, incline = Vec{x, 0, z}](Model& to, const Quad& shape) {
    const Field u = to.add_unknowns(0, Kind::displacement);
    const Sum gap = penalty * dot(incline, u);
    to.add_to_equations(to.add_element(0, shape, u, {}), {incline.x * gap, Sum{}, incline.z * gap});
  };
  draw.mesh(model, patches, n);
  return model;
}

// The blocks' meshes do not match. A penalty ties each element of the finer to a mean of the nearest three.
Model unmatched_ties(Index n, Noise noise) {
  struct Tied {
    Vec centre;
    Field u;
    Index equations;
  };
  Draws draw(noise);
  Model model;
  model.add_region(kConcrete), model.add_region(kSteel);
  const double penalty = draw.power_of_ten(3, 8), heights[] = {draw.about(1), draw.about(0.8)};
  std::array<std::vector<Tied>, 2> sides;
  const auto side = [&](Index region) -> Condition {
    return {3, [&sides, region](Model& to, const Quad& shape) {
              const Field u = to.add_unknowns(region, Kind::displacement);
              sides[region].push_back({shape.centroid(), u, to.add_element(region, shape, u, {})});
            }};
  };
  const Vec plan{draw.about(1.2), draw.about(1), 0};
  std::vector<Patch> patches = stack(plan, heights, [&](Index lower, Index) { return side(lower); });
  patches.push_back({flipped(patches[5].surface), side(1), draw.between(1.1, 1.6)});
  draw.mesh(model, patches, n);
  for (const Tied& fine : sides[1]) {
    const auto closeness = [&](const Tied& coarse) { return 1 / (1e-9 + norm(coarse.centre - fine.centre)); };
    std::ranges::stable_sort(sides[0], std::greater{}, closeness);
    const auto nearest = std::span(sides[0]).first(std::min<std::size_t>(3, sides[0].size()));
    double all = 0;
    for (const Tied& coarse : nearest) all += closeness(coarse);
    Field gap = fine.u;
    for (const Tied& coarse : nearest) gap = gap + -closeness(coarse) / all * coarse.u;
    model.add_to_equations(fine.equations, penalty * gap);
    for (const Tied& coarse : nearest)
      model.add_to_equations(coarse.equations, -penalty * closeness(coarse) / all * gap);
  }
  return model;
}

// Between the blocks, the traction is a stiff spring times the gap. So the two sides' columns are nearly the
// same.
Model contact_springs(Index n, Noise noise) {
  Draws draw(noise);
  Model model;
  model.add_region(kConcrete), model.add_region(kSteel);
  const double pa_per_m = kConcrete.young_pa * draw.power_of_ten(2, 7),
               heights[] = {draw.about(1), draw.about(0.8)};
  const Joint springs = [=](Index lower, Index upper) -> Condition {
    return {6, [=](Model& to, const Quad& shape) {
              const Field u = to.add_unknowns(lower, Kind::displacement),
                          v = to.add_unknowns(upper, Kind::displacement);
              to.add_element(lower, shape, u, pa_per_m * (v + -1 * u));
              to.add_element(upper, flipped(shape), v, pa_per_m * (u + -1 * v));
            }};
  };
  const Vec plan{draw.about(1.2), draw.about(1), 0};
  draw.mesh(model, stack(plan, heights, springs), n);
  return model;
}

}  // namespace farsolve::examples::bem
