#pragma once

#include <optional>

#include "control/voter/own_etcd.hpp"
#include "core/disk/disk.hpp"

// etcd's log has checksums, and its database has none. So a file beside them has a checksum of each key with
// its value, and names a file of the log. The invariant: every entry of a sound database is among those, or
// is put by the log from that file on. Calls wait in a fiber, and throw Failure.
namespace farsolve::control {

using EntrySums = std::vector<std::uint64_t>;

std::uint64_t sum_of_entry(std::string_view key, std::string_view value);

// While the member runs. etcd keeps only five files of its log, so this reads the whole database unless the
// last one is still `renewed_in`.
void renew_entry_sums(Disk& disk, const std::string& member_folder, const OwnEtcd& etcd,
                      std::string& renewed_in);

// Once it has ended: all that its database can have, sorted. Later calls need no log. Nothing if that is not
// known, as when the log has a gap.
std::optional<EntrySums> close_entry_sums(Disk& disk, const std::string& member_folder);

}  // namespace farsolve::control
