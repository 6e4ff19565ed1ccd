#pragma once

#include "core/config.hpp"
#include "core/error.hpp"

namespace farsolve::control {

// Starts etcd and supervises it until SIGTERM or SIGINT. Call it from the main thread, before any other
// thread exists, and outside any fiber. A disk that is empty or rolled back is replaced before it votes.
Status run_voter(const NodeConfig& config);

}  // namespace farsolve::control
