#pragma once

#include <nlohmann/json.hpp>

#include "farsolve/paths.pb.h"

namespace farsolve::node {

// The members `links`, `slow_disks` and `flapping_sites` of the documents about the cluster.
nlohmann::ordered_json speeds_document(const pb::Speeds& speeds);

}  // namespace farsolve::node
