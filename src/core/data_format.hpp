#pragma once

#include <string>
#include <string_view>

#include "core/error.hpp"
#include "core/release.hpp"
#include "core/units.hpp"

// One number versions all that nodes keep, on their disks and in etcd. A cluster has one *active* format,
// which only `farsolve upgrade finish` raises. See docs/contributing.md for the rules.
namespace farsolve {

// That of all data that uses no Feature. A node may always write it.
inline constexpr Index kPlainFormat = 4;

// What an earlier release would misread or destroy, with the format that brought it. Ask
// Directory::may_write() first, and stamp the records that use it with its format.
enum class Feature : Index {
  coded_matrices = 5,
  fp64_low_rank = 5,    // an attempt of that kind in a job's record, and its factors
  packed_sweeps = 6,    // between nodes: see SweepGroups.errors
  awaiting_owners = 6,  // Job.awaits_owner
  idle_load_cases = 6,  // Claim.leaves_cache
  leaving_workers = 6,  // Standing.has_left
  halved_passes = 6,    // Shared.half, which readers of an earlier release would ignore
};
constexpr Index format_of(Feature feature) { return Index(feature); }

// Unavailable, since a node that has been upgraded can do what this one cannot.
Error too_new(std::string_view what, Index format);

// The record behind a stamp, which to protobuf is field 2047. It names the oldest format that can read it.
std::string stamped(std::string_view record, Index format = kPlainFormat);

// A record without a stamp is of format 1.
Index format_of_record(std::string_view bytes);

// Fails only with too_new(): such a record is not damaged, and must be left alone.
Result<std::string_view> unstamped(std::string_view bytes, std::string_view what);

}  // namespace farsolve
