#pragma once

#include <span>
#include <string>

#include "numeric/entry.hpp"

namespace farsolve::numeric {

// A sentence that names the unknowns that move most in `y`, a vector of scaled unknowns that the matrix
// barely resists. It is empty if y is zero or not finite.
template <Entry E>
std::string describe_null_vector(std::span<const E> y);

}  // namespace farsolve::numeric
