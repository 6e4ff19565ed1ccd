#pragma once

#include "node/api/documents/documents.hpp"

namespace farsolve::node {

// What a job of this shape would need, how long it would take, and how long `user` would wait for its start.
// Waits in a fiber, and throws Failure.
Json estimate_document(Worker& worker, Shape shape, const std::optional<pb::ComputedMatrix>& model,
                       const std::string& precision, const std::string& method, const std::string& user);

}  // namespace farsolve::node
