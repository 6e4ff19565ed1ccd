#pragma once

#include "examples/example.hpp"

// The catalogue's chapters. Each is defined in the file of its name.
namespace farsolve::examples {

std::span<const Family> bem_families();
std::span<const Family> plain_families();
std::span<const Family> conditioned_families();
std::span<const Family> ranges_families();
std::span<const Family> slices_families();
std::span<const Family> growth_families();
std::span<const Family> classic_families();
std::span<const Family> singular_families();
std::span<const Family> complex_families();

}  // namespace farsolve::examples
