#pragma once

#include "cli/session.hpp"

namespace farsolve::cli {

// Fails if the file holds the job's loads or scales. Only their numbers tell those from an earlier x.
void check_is_no_input_of(client::Failover& cluster, const Json& job, const std::string& file);

}  // namespace farsolve::cli
