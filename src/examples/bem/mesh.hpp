#pragma once

#include <functional>
#include <vector>

#include "core/units.hpp"
#include "examples/bem/kelvin.hpp"

namespace farsolve::examples::bem {

// A flat part of a body's surface, with one kind of boundary condition.
struct Face {
  Quad quad;
  bool supported = false;
  // The displacement in metres if supported, otherwise the traction in pascals.
  std::function<Vec(Vec point, Vec normal)> given = [](Vec, Vec) { return Vec{}; };
};

struct Structure {
  Material material;
  std::vector<Face> faces;
  Vec gauge;  // a point inside the material
};

// A piece of a face, on which displacement and traction are constant.
struct Element {
  Vec centre;
  Vec normal;
  double area;
  double diameter;
  bool supported;
  Vec given;
};

// The shapes lie apart from the elements because only near neighbours need them.
struct Mesh {
  std::vector<Element> elements;
  std::vector<Quad> shapes;
};

// Exactly `count` elements of about one size. There must be at least one for each face.
Mesh make_mesh(const Structure& structure, Index count);

}  // namespace farsolve::examples::bem
