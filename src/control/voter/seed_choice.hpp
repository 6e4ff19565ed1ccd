#pragma once

#include <map>
#include <optional>

#include "farsolve/voter.pb.h"

// Which of the founders' old databases a new cluster starts from. Workers take its keys only as hints.
namespace farsolve::control {

using Databases = std::map<int, pb::DatabaseFacts>;  // by voter

// Those that can be read and are from the latest cluster.
Databases candidates_among(const Databases& databases);

// etcd has no checksums on its database, and damage in a seed would
// be every voter's. So where databases differ at one revision, only those are sound that outnumber the rest,
// and are more than a minority of all the configured voters. As many outvote one that they cannot be compared
// with.
Databases sound_among(const Databases& candidates, std::size_t voters);
// The freshest of those.
std::optional<int> choose_seed(const Databases& candidates, std::size_t voters);

// Whether a majority of the voters could start from a seed of that size, for all that is known.
bool have_room(const Databases& founders, std::int64_t size, std::size_t voters);

}  // namespace farsolve::control
