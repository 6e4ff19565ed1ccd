#pragma once

#include "core/config.hpp"
#include "core/error.hpp"

namespace farsolve::node {

// This program's version, with those of its protocol and its data format.
std::string release();

// Runs a worker or a voter until SIGTERM or SIGINT. Call it from the main thread.
Status run(const NodeConfig& config);

}  // namespace farsolve::node
