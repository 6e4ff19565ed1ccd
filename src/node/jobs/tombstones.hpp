#pragma once

#include "node/jobs/records.hpp"

// A tombstone is the record of a deleted job, or of an upload that ended before its commit. It only keeps the
// id taken after a loss of the voters, and the job table can supply it again.
namespace farsolve::node {

std::optional<store::BlockId> tombstone_on_file(const pb::Job& job);

}  // namespace farsolve::node
