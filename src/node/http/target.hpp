#pragma once

#include "node/http/server.hpp"

namespace farsolve::node {

// Fills in the request's path and query from the middle of its first line. Throws Failure.
void parse_target(std::string_view target, HttpRequest& request);

}  // namespace farsolve::node
