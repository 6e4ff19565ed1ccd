#include "examples/models/bricks.hpp"

#include "examples/bem/quadrature.hpp"

namespace farsolve::examples::bem {
namespace {

constexpr double kGravity = 9.81;

Bricks::Cell corner_of(Bricks::Cell cell, int corner) {
  return {cell[0] + (corner >> 2), cell[1] + (corner >> 1 & 1), cell[2] + (corner & 1)};
}

// Of a corner's trilinear shape function, at a point of the unit cube.
Vec gradient(int corner, Vec at, Vec size) {
  const auto value = [&](int axis) { return corner >> axis & 1 ? at[axis] : 1 - at[axis]; };
  const auto slope = [&](int axis) { return (corner >> axis & 1 ? 1 : -1) / size[axis]; };
  return {slope(0) * value(1) * value(2), value(0) * slope(1) * value(2), value(0) * value(1) * slope(2)};
}

// The forces at one corner, from the displacements of another.
Tensor stiffness(int here, int there, const Solid& solid, Vec size) {
  const double shear = solid.shear_pa(), lame = shear * (1 / solid.gamma() - 2);
  Tensor sum;
  for (int point = 0; point < 8; ++point) {
    const Vec at{kGauss2[point & 1].at, kGauss2[point >> 1 & 1].at, kGauss2[point >> 2].at};
    const Vec a = gradient(here, at, size), b = gradient(there, at, size);
    sum += plus_identity(lame * outer(a, b) + shear * outer(b, a), shear * dot(a, b));
  }
  return size.x * size.y * size.z / 8 * sum;
}

}  // namespace

Bricks::Bricks(Model& model, Index region, const Solid& solid, Vec size, std::span<const Cell> cells)
    : size_(size) {
  std::array<Tensor, 64> blocks;
  for (int pair = 0; pair < 64; ++pair) blocks[pair] = stiffness(pair / 8, pair % 8, solid, size);
  std::map<Cell, std::map<Cell, Tensor>> rows;
  std::map<Cell, double> weights_n;
  for (const Cell& cell : cells) {
    for (int here = 0; here < 8; ++here) {
      auto& row = rows[corner_of(cell, here)];
      for (int there = 0; there < 8; ++there) row[corner_of(cell, there)] += blocks[8 * here + there];
      weights_n[corner_of(cell, here)] += kGravity * solid.density * size.x * size.y * size.z / 8;
    }
  }
  for (const auto& [cell, weight_n] : weights_n) {
    nodes_[cell] = {model.add_unknowns(region, Kind::nodal),
                    model.add_equations(region, Kind::nodal, given({0, 0, weight_n}))};
    ++model.place;
  }
  for (const auto& [cell, row] : rows) {
    for (const auto& [other, block] : row) {
      const Field& u = nodes_[other].displacement;
      model.add_to_equations(nodes_[cell].equations, {dot(block.x, u), dot(block.y, u), dot(block.z, u)});
    }
  }
}

void Bricks::rest_on(Model& model, Index ground, Cell cell) const {
  const Vec low{double(cell[2]) * size_.x, double(cell[1]) * size_.y, 0}, x{size_.x, 0, 0}, y{0, size_.y, 0};
  const Field traction = model.add_unknowns(ground, Kind::traction);
  Field mean;
  for (int corner = 0; corner < 4; ++corner) {
    const Node& node = nodes_.at(corner_of(cell, corner));
    mean = mean + 0.25 * node.displacement;
    model.add_to_equations(node.equations, size_.x * size_.y / 4 * traction);
  }
  model.add_element(ground, {{low, low + x, low + x + y, low + y}}, mean, traction);
  ++model.place;
}

}  // namespace farsolve::examples::bem
