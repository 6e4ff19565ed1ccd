#pragma once

#include <cstdint>

#include "tests/simulation/scenario.hpp"

namespace farsolve::simulation {

// Plays a scenario to its end and returns a checksum of all that happened. A broken promise ends the process.
std::uint64_t run(const Scenario& scenario, bool with_log);

}  // namespace farsolve::simulation
