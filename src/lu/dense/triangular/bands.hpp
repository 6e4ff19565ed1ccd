#pragma once

#include <optional>
#include <vector>

#include "lu/dense/layout/placement.hpp"

// How the triangular solves are cut up. Going from one band to the next takes a wide-area round trip and
// waits for every worker, so bands are few. That makes their diagonal blocks too large for one worker, so
// each is cut into slabs, whose owners lie in one site and wait only for each other.
namespace farsolve::lu {

enum class Triangle { lower, upper };

// Consecutive steps, and the positions that they eliminate.
struct StepRange {
  Index first_step;
  Index end_step;
  Index first;
  Index end;

  Index size() const { return end - first; }
  auto operator<=>(const StepRange&) const = default;
};

// Some columns of a band's diagonal block.
struct Slab {
  StepRange band;
  StepRange columns;
  // If set, it stops at the square where it crosses the diagonal. So it can be twice as wide, and a triangle
  // passes through half as many owners.
  std::optional<Triangle> only;
  WorkerId owner;

  bool serves(Triangle triangle) const { return only.value_or(triangle) == triangle; }
  StepRange rows() const;
  Index elements() const { return rows().size() * columns.size(); }
  auto operator<=>(const Slab&) const = default;
};

struct BandPlan {
  // `full_bytes` is what a scalar would take in FP64.
  BandPlan(const Layout& layout, const Placement& placement, Bytes scalar_bytes,
           Bytes full_bytes = sizeof(double));

  std::vector<WorkerId> workers;  // that hold tiles
  std::vector<Slab> slabs;        // those that serve a triangle are in order from left to right
};

}  // namespace farsolve::lu
