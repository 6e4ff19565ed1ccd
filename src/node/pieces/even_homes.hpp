#pragma once

#include <span>
#include <vector>

#include "core/units.hpp"

namespace farsolve::node {

// A home for each unit, such that each of the `turns` has about as much of their sizes. Every pass waits for
// the worker that has most, and strips differ severalfold. Who has a turn changes no unit of the other turns.
std::vector<Index> even_homes(std::span<const Index> turns, std::span<const Index> sizes);

}  // namespace farsolve::node
