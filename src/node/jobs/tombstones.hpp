#pragma once

#include "node/jobs/records.hpp"

// A tombstone is the record of a deleted job, or of an upload that ended before its commit. It only keeps the
// id taken after a loss of the voters, and the job table can supply it again.
namespace farsolve::node {

std::optional<store::BlockId> tombstone_on_file(const pb::Job& job);

// As the coordinator, writes the tombstones again that the store has lost, after each change to the workers
// or their disks.
[[noreturn]] void keep_tombstones(const control::Membership& members, control::JobTable& table,
                                  store::Store& store, Records& records);

}  // namespace farsolve::node
