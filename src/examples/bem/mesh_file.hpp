#pragma once

#include <vector>

#include "core/error.hpp"
#include "examples/noise.hpp"

namespace farsolve::examples::bem {

// The example `dam`, `bridge` or `thin-walled` as data for the programs in examples/models, whose mesh.h has
// the layout. Fails with Code::invalid.
Result<std::vector<double>> mesh_file(std::string_view name, Index n, Seed seed);

}  // namespace farsolve::examples::bem
