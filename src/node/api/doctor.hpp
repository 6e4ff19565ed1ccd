#pragma once

#include "farsolve/checkup.pb.h"
#include "node/api/documents.hpp"

namespace farsolve::node {

// This program's version, with those of its protocol and its data format.
std::string release();

// What this worker says of itself when it is examined, short of what changes.
checkup::wire::Facts facts_of(const NodeConfig& config);

// Examines the cluster. It measures rates only with a quorum, and if no job would suffer or it is `forced`.
// Waits in a fiber.
Json doctor_document(Worker& worker, bool forced);

}  // namespace farsolve::node
