// The ground's surface is meshed for some way round, and then cut off, as codes with full-space kernels do.
#include "examples/models/bricks.hpp"
#include "examples/models/designs.hpp"

namespace farsolve::examples::bem {
namespace {

Solid soil(Draws& draw) {
  return {draw.power_of_ten(7.5, 8.7), draw.between(0.3, 0.45), 1900, draw.between(0.01, 0.05)};
}

// The level ground round a rectangle that has a corner at the origin.
void add_surroundings(std::vector<Patch>& patches, Index ground, Vec plan, double reach, double fineness) {
  const double xs[] = {-reach, 0, plan.x, plan.x + reach}, ys[] = {-reach, 0, plan.y, plan.y + reach};
  for (int j = 0; j < 3; ++j) {
    for (int i = 0; i < 3; ++i) {
      if (i == 1 && j == 1) continue;
      patches.push_back({rectangle({xs[i], ys[j], 0}, {xs[i + 1] - xs[i], 0, 0}, {0, ys[j + 1] - ys[j], 0}),
                         loaded(ground), fineness});
    }
  }
}

// The element's size is the root of its area, or of twice that for a triangle, at the mean of the region.
void set_frequency(Model& model, Index slowest, double elements_per_wavelength, bool triangles) {
  const Model::Region& region = model.regions[slowest];
  double area = 0;
  for (const Model::Element& element : region.elements) area += element.shape.area();
  const double size = std::sqrt((triangles ? 2 : 1) * area / double(region.elements.size()));
  model.radians_per_s = 2 * std::numbers::pi * region.solid.shear_speed() / (elements_per_wavelength * size);
}

// Its six motions are unknowns, and the equilibrium of all its tractions gives their equations. Each element
// follows them by substitution, or by three constraints with the tractions as multipliers.
Condition rigid_footing(Model& model, Index ground, Vec centre, Vec load_n, bool constrained) {
  const Field shift = model.add_unknowns(ground, Kind::nodal), turn = model.add_unknowns(ground, Kind::nodal);
  const Index forces = model.add_equations(ground, Kind::nodal, given(-1 * load_n)),
              moments = model.add_equations(ground, Kind::nodal, {});
  return {
      constrained ? 6 : 3, [=](Model& to, const Quad& shape) {
        const Vec arm = shape.centroid() - centre;
        const auto crossed = [&](const Field& a) -> Field {  // arm × a
          return {dot(cross(kAxes[0], arm), a), dot(cross(kAxes[1], arm), a), dot(cross(kAxes[2], arm), a)};
        };
        const Field rigid = shift + -1 * crossed(turn), t = to.add_unknowns(ground, Kind::traction);
        const Field u = constrained ? to.add_unknowns(ground, Kind::displacement) : rigid;
        if (constrained) to.add_equations(ground, Kind::constraint, u + -1 * rigid);
        to.add_element(ground, shape, u, t);
        to.add_to_equations(forces, shape.area() * t),
            to.add_to_equations(moments, shape.area() * crossed(t));
      }};
}

}  // namespace

// Up to nine rigid footings, on the dark squares of a board whose other squares are free.
Model footings(Index n, Noise noise) {
  Draws draw(noise);
  Model model;
  const Index ground = model.add_region(soil(draw), false);
  const int across = 1 + 2 * int(draw.between(0, 3)), along = 3 + 2 * int(draw.between(0, 2));
  const double side = draw.about(3);
  const bool constrained = draw.either();
  std::vector<Patch> patches;
  for (int j = 0; j < along; ++j) {
    for (int i = 0; i < across; ++i) {
      const Surface square = rectangle({i * side, j * side, 0}, {side, 0, 0}, {0, side, 0});
      const bool footing = i % 2 == 0 && j % 2 == 0;
      patches.push_back(
          {square,
           footing ? rigid_footing(model, ground, square(0.5, 0.5), {1e5, 0, -draw.about(2e6)}, constrained)
                   : loaded(ground),
           footing ? 1.5 : 1});
    }
  }
  add_surroundings(patches, ground, {across * side, along * side, 0}, 4 * side, 0.3);
  draw.mesh(model, patches, n);
  return model;
}

// A concrete raft with walls round it, of finite elements. They have about half of the unknowns.
Model raft(Index n, Noise noise) {
  Draws draw(noise);
  Model model;
  const Index ground = model.add_region(soil(draw), false), building = model.add_region(kConcrete);
  const Index bays = Index(std::sqrt(double(n) / draw.between(26, 40))), storeys = 2 + bays / 6;
  const Vec plan{draw.about(30), draw.about(24), 0},
      size{plan.x / double(bays), plan.y / double(bays), draw.about(5) / double(storeys)};
  std::vector<Bricks::Cell> cells;
  for (Index z = 0; z < storeys; ++z) {
    for (Index y = 0; y < bays; ++y) {
      for (Index x = 0; x < bays; ++x) {
        if (z < 2 || x == 0 || y == 0 || x == bays - 1 || y == bays - 1) cells.push_back({z, y, x});
      }
    }
  }
  const Bricks bricks(model, building, kConcrete, size, cells);
  for (const Bricks::Cell& cell : std::span(cells).first(bays * bays)) bricks.rest_on(model, ground, cell);
  std::vector<Patch> patches;
  add_surroundings(patches, ground, plan, 1.5 * plan.x, 1);
  draw.mesh(model, patches, n);
  return model;
}

// A basin of sediments in rock, shaken at its surface.
Model valley(Index n, Noise noise, double elements_per_wavelength) {
  Draws draw(noise);
  Model model;
  const Index rock = model.add_region({draw.power_of_ten(9.3, 10), 0.25, 2400, 0.01}, false),
              fill = model.add_region(soil(draw));
  const Vec plan{draw.about(1200), draw.about(800), 0};
  const double depth = draw.between(80, 250);
  const Surface top = rectangle({}, {plan.x, 0, 0}, {0, plan.y, 0});
  const Surface bed = [=](double s, double t) {
    return top(s, t) - Vec{0, 0, 16 * depth * s * (1 - s) * t * (1 - t)};
  };
  std::vector<Patch> patches{{top, loaded(fill, {1e4, 0, 0})}, {bed, bonded(rock, fill, true)}};
  add_surroundings(patches, rock, plan, 0.6 * plan.x, 0.4);
  draw.mesh(model, patches, n, {.triangles = true, .scattered = draw.either()});
  set_frequency(model, fill, elements_per_wavelength, true);
  return model;
}

// A length of concrete lining deep in soil, under a pulsing pressure.
Model tunnel(Index n, Noise noise, double elements_per_wavelength) {
  Draws draw(noise);
  Model model;
  const Index ground = model.add_region(soil(draw), false), lining = model.add_region(kConcrete);
  const double radius = draw.about(4), bore = radius - draw.about(0.4), length = draw.between(30, 80);
  const auto at = [](double from_axis, double around, double z) {
    const auto [x, y] = on_circle(around);
    return Vec{from_axis * x, from_axis * y, z};
  };
  const auto rim = [=](double z) -> Surface {
    return [=](double s, double t) { return at(bore + s * (radius - bore), t, z); };
  };
  const Patch patches[] = {
      {[=](double s, double t) { return at(radius, s, t * length); }, bonded(lining, ground, draw.either())},
      {[=](double s, double t) { return at(bore, t, s * length); }, pressed(lining, 1e4)},
      {flipped(rim(0)), loaded(lining)},
      {rim(length), loaded(lining)}};
  draw.mesh(model, patches, n, {.scattered = draw.either()});
  set_frequency(model, ground, elements_per_wavelength, false);
  return model;
}

}  // namespace farsolve::examples::bem
