#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/units.hpp"

// Where a model's unknowns lie. Equation i is taken to lie where unknown i does.
namespace farsolve::numeric::low_rank {

using Point = std::array<double, 3>;

// Whether all are finite, and few lie at one place.
bool are_usable(std::span<const Point> points, Index width);

struct Box {
  Point low, high;

  static Box around(std::span<const Point> points, std::span<const Index> unknowns);
  double diameter() const;
  double distance_to(const Box& other) const;
};

// Compact sets of about `width` unknowns, by bisection. Each ascends, and those with nearby numbers lie near
// each other. Unknowns that all but coincide stay together.
std::vector<std::vector<Index>> clusters_of(std::span<const Point> points, Index width);

}  // namespace farsolve::numeric::low_rank
