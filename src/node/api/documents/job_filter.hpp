#pragma once

#include "node/api/documents/access.hpp"
#include "node/api/documents/requests.hpp"

namespace farsolve::node {

// Which jobs a request for a list means, of those that its caller may read. Waits in a fiber, and throws
// Failure.
std::function<bool(const pb::Job&)> job_filter_of(const HttpRequest& request, Jobs& jobs);

}  // namespace farsolve::node
