#pragma once

#include "control/etcd/keys.hpp"
#include "farsolve/job.pb.h"

// The entries with which a computed matrix was first solved, by whichever job. They never change. The records
// of its solved jobs, and their tombstones, have copies, from which a new generation enters them again.
namespace farsolve::control {

inline constexpr Folder kModelEntries{"entries/"};  // ModelEntries, at their checksum key

inline Transaction::Put put_of(const pb::ModelEntries& entries) {
  return {kModelEntries.key(fmt::format("{:016x}", entries.checksum_key())), encode(entries)};
}

// Returns those that count: these, unless the matrix has some. Waits in a fiber.
inline Result<pb::ModelEntries> settle_entries(KeyValue& etcd, const pb::ModelEntries& entries) {
  return capture([&] {
    const Transaction::Put put = put_of(entries);
    const Outcome seen =
        etcd.commit({.conditions = {{put.key, 0}}, .puts = {put}, .reads = {{KeyRange::only(put.key)}}})
            .value();
    return seen.held ? entries : decode<pb::ModelEntries>(seen.single(0));
  });
}

}  // namespace farsolve::control
