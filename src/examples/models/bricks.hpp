#pragma once

#include <map>

#include "examples/models/model.hpp"

namespace farsolve::examples::bem {

// Eight-node finite elements on a regular grid, each with its corner nearest the origin at a Cell.
class Bricks {
 public:
  using Cell = std::array<Index, 3>;  // z, y, x

  // Adds the nodes' displacements to the model, and their equilibrium under the bricks' own weight.
  Bricks(Model& model, Index region, const Solid& solid, Vec size, std::span<const Cell> cells);

  // Sets a boundary element of `ground` under a brick at the bottom, with its traction as new unknowns.
  void rest_on(Model& model, Index ground, Cell cell) const;

 private:
  struct Node {
    Field displacement;
    Index equations = 0;
  };

  Vec size_;
  std::map<Cell, Node> nodes_;
};

}  // namespace farsolve::examples::bem
