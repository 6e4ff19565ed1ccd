#pragma once

#include <functional>

#include "examples/models/model.hpp"

// Meshes the faces of a model, and applies their boundary conditions.
namespace farsolve::examples::bem {

// The image of the unit square. Seen from outside the body, s and t turn anticlockwise.
using Surface = std::function<Vec(double s, double t)>;

Surface rectangle(Vec corner, Vec along_s, Vec along_t);
Surface flipped(Surface surface);
Quad flipped(const Quad& quad);
// In the order −x, +x, −y, +y, −z, +z.
std::array<Surface, 6> box(Vec low, Vec high);

// What happens to each element of a face: it gets so many unknowns, and as many equations.
struct Condition {
  Index unknowns;
  std::function<void(Model&, const Quad&)> apply;
};

Condition loaded(Index region, Vec traction_pa = {});
Condition pressed(Index region, double pressure_pa);
Condition fixed(Index region);
// It slides without friction on a plane across this axis.
Condition on_rollers(Index region, int axis);
// The surface is the first region's. The second shares its unknowns, or has its own and six more equations.
Condition bonded(Index region, Index other, bool shares_unknowns);

struct Patch {
  Surface surface;
  Condition condition;
  double fineness = 1;  // its elements are this many times smaller
};

// How a mesher goes about it.
struct Style {
  int grading = 0;         // towards each face's edges: none, quadratic or cubic
  bool triangles = false;  // or quadrilaterals, which must then come out flat
  bool scattered = false;  // within a face, as a Delaunay mesher numbers them

  static Style draw(Noise noise);
};

// Adds elements until the model has n unknowns. The last few are gauges, which repeat a displacement.
void mesh(Model& model, std::span<const Patch> patches, Index n, Style style, Noise noise);

}  // namespace farsolve::examples::bem
