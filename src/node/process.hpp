#pragma once

#include "core/config.hpp"
#include "core/error.hpp"

namespace farsolve::node {

// Runs a worker or a voter until SIGTERM or SIGINT. Call it from the main thread.
Status run(const NodeConfig& config);

}  // namespace farsolve::node
