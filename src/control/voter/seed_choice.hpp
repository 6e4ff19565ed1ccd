#pragma once

#include <map>
#include <optional>

#include "farsolve/voter.pb.h"

// Which of the founders' old databases a new cluster starts from. Workers take its keys only as hints.
namespace farsolve::control {

using Databases = std::map<int, pb::DatabaseFacts>;  // by voter

// Those that can be read and are from the latest cluster.
Databases candidates_among(const Databases& databases);

// The freshest candidate that is sound. etcd has no checksums on its database, and damage in a seed would
// be every voter's. So one is unsound if, at some revision, more agree against it than with it.
std::optional<int> choose_seed(const Databases& candidates);

}  // namespace farsolve::control
