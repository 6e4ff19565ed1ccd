#pragma once

#include "examples/example.hpp"

// The catalogue's chapters. Each is defined in the file of its name.
namespace farsolve::examples {

std::span<const Family> plain_families();
std::span<const Family> bem_families();

}  // namespace farsolve::examples
