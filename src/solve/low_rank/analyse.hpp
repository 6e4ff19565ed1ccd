#pragma once

#include <variant>

#include "solve/input.hpp"
#include "solve/low_rank/wire.hpp"
#include "solve/setback.hpp"
#include "solve/spread_input.hpp"

// What the coordinator finds out about a stored matrix before it is compressed. Both throw Failure.
namespace farsolve::solve::low_rank {

// From a few rows: see numeric/low_rank/sample.hpp.
bool looks_compressible(const Services& services, const Input& input, const matrix::Shape& shape);

// In two passes: one for the scales, and one for each row's largest entries.
std::variant<Analysis, Setback> analyse(SpreadInput& matrix, Index width);

}  // namespace farsolve::solve::low_rank
