#pragma once

#include "lu/dense/layout/placement.hpp"

namespace farsolve::lu {

// Moves tiles from slow workers to fast ones, by the slots' speeds. Every step needs every worker, so
// the moved tiles are spread along the columns: each step, not just their sum, must be balanced.
Placement rebalance(const Layout& layout, Placement placement, Index step);

// How long the slowest worker or site takes from `step` on, in flops divided by its speed.
double time_to_finish(const Layout& layout, const Placement& placement, Index step);

}  // namespace farsolve::lu
