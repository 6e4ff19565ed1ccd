#include "examples/models/surface.hpp"

#include <algorithm>

namespace farsolve::examples::bem {
namespace {

double graded(double s, int grading) {
  if (grading == 0) return s;
  return grading == 1 ? s * s * (3 - 2 * s) : s * s * s * (10 + s * (6 * s - 15));
}

// Through the middle of a surface, which may be curved.
std::array<double, 2> extent_of(const Surface& surface) {
  constexpr int kSteps = 16;
  std::array<double, 2> extent{};
  for (double k = 0; k < kSteps; ++k) {
    extent[0] += norm(surface((k + 1) / kSteps, 0.5) - surface(k / kSteps, 0.5));
    extent[1] += norm(surface(0.5, (k + 1) / kSteps) - surface(0.5, k / kSteps));
  }
  return extent;
}

using Grid = std::array<Index, 2>;

// The finest grids of one element size that fit into so many unknowns.
std::vector<Grid> grids_for(std::span<const Patch> patches, Index unknowns, Index elements_per_cell) {
  std::vector<std::array<double, 2>> extents;
  for (const Patch& patch : patches) extents.push_back(extent_of(patch.surface));
  std::vector<Grid> grids(patches.size());
  const auto fit = [&](double size) {
    double count = 0;
    for (std::size_t p = 0; p < patches.size(); ++p) {
      for (int k = 0; k < 2; ++k) grids[p][k] = 1 + Index(extents[p][k] * patches[p].fineness / size);
      count += double(grids[p][0]) * double(grids[p][1] * elements_per_cell * patches[p].condition.unknowns);
    }
    return count <= double(unknowns);
  };
  double fine = 1e-9, coarse = 1e9;
  require(fit(coarse), "every face gets an element");
  for (int step = 0; step < 60; ++step) {
    const double size = std::sqrt(fine * coarse);
    (fit(size) ? coarse : fine) = size;
  }
  fit(coarse);
  return grids;
}

std::vector<Quad> cut(const Surface& surface, Grid grid, Style style) {
  const auto node = [&](Index i, Index j) {
    return surface(graded(double(i) / double(grid[0]), style.grading),
                   graded(double(j) / double(grid[1]), style.grading));
  };
  std::vector<Quad> shapes;
  for (Index j = 0; j < grid[1]; ++j) {
    for (Index i = 0; i < grid[0]; ++i) {
      const Vec a = node(i, j), b = node(i + 1, j), c = node(i + 1, j + 1), d = node(i, j + 1);
      // Diagonals point to the face's corners, or a triangle there would have all its nodes on the rim.
      if (!style.triangles) {
        shapes.push_back({{a, b, c, d}});
      } else if ((2 * i < grid[0]) == (2 * j < grid[1])) {
        shapes.push_back({{a, b, c, c}}), shapes.push_back({{c, d, a, a}});
      } else {
        shapes.push_back({{b, c, d, d}}), shapes.push_back({{d, a, b, b}});
      }
    }
  }
  return shapes;
}

// Spends what the grids leave over on halving elements, each face in proportion. Returns what is still left.
Index halve_some(std::vector<Quad>& shapes, Index unknowns, Index per_element) {
  const Index count = std::ssize(shapes), halved = std::min(count, unknowns / per_element);
  std::vector<Quad> finer;
  for (Index k = 0; k < count; ++k) {
    const Quad& shape = shapes[k];
    if ((k + 1) * halved / count == k * halved / count) {
      finer.push_back(shape);
    } else {
      finer.push_back(shape.part(0, 0.5, 0, 1)), finer.push_back(shape.part(0.5, 1, 0, 1));
    }
  }
  shapes = std::move(finer);
  return unknowns - halved * per_element;
}

}  // namespace

Surface rectangle(Vec corner, Vec along_s, Vec along_t) {
  return [=](double s, double t) { return corner + s * along_s + t * along_t; };
}

Surface flipped(Surface surface) {
  return [surface = std::move(surface)](double s, double t) { return surface(t, s); };
}

Quad flipped(const Quad& quad) {
  return {{quad.corners[1], quad.corners[0], quad.corners[3], quad.corners[2]}};
}

std::array<Surface, 6> box(Vec low, Vec high) {
  std::array<Surface, 6> faces;
  const auto side = [&](int axis) { return (high - low)[axis % 3] * kAxes[axis % 3]; };
  for (int axis = 0; axis < 3; ++axis) {
    faces[2 * axis] = rectangle(low, side(axis + 2), side(axis + 1));
    faces[2 * axis + 1] = rectangle(low + side(axis), side(axis + 1), side(axis + 2));
  }
  return faces;
}

Condition loaded(Index region, Vec traction_pa) {
  return {3, [=](Model& model, const Quad& shape) {
            model.add_element(region, shape, model.add_unknowns(region, Kind::displacement),
                              given(traction_pa));
          }};
}

Condition pressed(Index region, double pressure_pa) {
  return {3, [=](Model& model, const Quad& shape) {
            loaded(region, -pressure_pa * shape.normal()).apply(model, shape);
          }};
}

Condition fixed(Index region) {
  return {3, [=](Model& model, const Quad& shape) {
            model.add_element(region, shape, {}, model.add_unknowns(region, Kind::traction));
          }};
}

Condition on_rollers(Index region, int axis) {
  return {3, [=](Model& model, const Quad& shape) {
            Field u, t;
            for (int k = 0; k < 3; ++k)
              (k == axis ? t : u)[k] =
                  model.add_unknown(region, k == axis ? Kind::traction : Kind::displacement, k);
            model.add_element(region, shape, u, t);
          }};
}

Condition bonded(Index region, Index other, bool shares_unknowns) {
  return {shares_unknowns ? 6 : 12, [=](Model& model, const Quad& shape) {
            const Field u = model.add_unknowns(region, Kind::displacement),
                        t = model.add_unknowns(region, Kind::traction);
            model.add_element(region, shape, u, t);
            if (shares_unknowns) return void(model.add_element(other, flipped(shape), u, -1 * t));
            const Field v = model.add_unknowns(other, Kind::displacement),
                        s = model.add_unknowns(other, Kind::traction);
            model.add_element(other, flipped(shape), v, s);
            model.add_equations(region, Kind::constraint, u + -1 * v);
            model.add_equations(other, Kind::constraint, t + s);
          }};
}

Style Style::draw(Noise noise) {
  return {int(noise.below(0, 3)), noise.below(1, 3) == 0, noise.below(2, 3) == 0};
}

void mesh(Model& model, std::span<const Patch> patches, Index n, Style style, Noise noise) {
  Index left = n - std::ssize(model.unknowns);
  const std::vector<Grid> grids = grids_for(patches, left, style.triangles ? 2 : 1);
  std::vector<std::vector<Quad>> shapes;
  const auto unknowns_of = [&](std::size_t p) {
    return std::ssize(shapes[p]) * patches[p].condition.unknowns;
  };
  Index unspent = 0;
  for (std::size_t p = 0; p < patches.size(); ++p) {
    shapes.push_back(cut(patches[p].surface, grids[p], style));
    unspent += unknowns_of(p);
  }
  left -= unspent;
  for (std::size_t p = 0; p < patches.size(); ++p) {
    const Index share = left * unknowns_of(p) / std::exchange(unspent, unspent - unknowns_of(p));
    left += halve_some(shapes[p], share, patches[p].condition.unknowns) - share;
    const std::vector<Index> order = noise.branch(p).permutation(std::ssize(shapes[p]));
    for (std::size_t k = 0; k < order.size(); ++k, ++model.place)
      patches[p].condition.apply(model, shapes[p][style.scattered ? order[k] : k]);
  }
  for (Index gauge = 0; gauge < left; ++gauge, ++model.place) {
    const std::vector<Model::Element>& elements = model.regions[0].elements;
    const Sum read = elements[noise.below(gauge, std::ssize(elements))].displacement[2];
    const Sum reading = model.add_unknown(0, Kind::nodal, 2);
    model.equations.push_back({{model.place, 2, 0, Kind::nodal}, std::nullopt, reading + -1 * read});
  }
}

}  // namespace farsolve::examples::bem
