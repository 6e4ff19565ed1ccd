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

// Whether a founding may go on, given the founders that have answered. It makes every old database void, and
// those alone know the open uploads. So silence or a full disk is a reason to wait, and never to begin empty.
bool may_found(const Databases& answers, const Databases& candidates, std::size_t voters);

}  // namespace farsolve::control
