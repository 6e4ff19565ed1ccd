#pragma once

#include "cli/session.hpp"

namespace farsolve::cli {

// A command that was given b has the file of that, so any other with the same numbers is a copy.
enum class Inputs { scales, scales_and_b };

// Fails if the file holds one of those inputs of the job. Only their numbers tell them from an earlier x.
void check_is_no_input_of(client::Failover& cluster, const Json& job, const std::string& file, Inputs inputs);

}  // namespace farsolve::cli
