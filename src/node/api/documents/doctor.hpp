#pragma once

#include "node/api/documents/documents.hpp"

namespace farsolve::node {

// Examines the cluster. It measures rates only with a quorum, and if no job would suffer or it is `forced`.
// Waits in a fiber.
Json doctor_document(Worker& worker, bool forced);

}  // namespace farsolve::node
