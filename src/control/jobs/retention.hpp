#pragma once

#include <string>

#include "control/etcd/key_value.hpp"
#include "core/api/buckets.hpp"
#include "core/config.hpp"
#include "farsolve/job.pb.h"

namespace farsolve::control {

// Those that hold the A, the patch and the b that were sent under its id.
std::vector<std::string> input_buckets(const pb::Job& job);

// A job's scales lie behind its b. Load cases inherit them, and so does a repetition of a load case.
inline bool keeps_rhs_with_result(const pb::Job& job) {
  return job.has_scales() && job.state() == pb::SOLVED;
}

// A restore holds the buckets that it fills, since no job needs them yet. A hold ends by itself once it has
// not been renewed for upload_expiry_s. These wait in a fiber, and throw Failure.
void hold_buckets(KeyValue& etcd, const std::vector<std::string>& buckets);
void release_buckets(KeyValue& etcd, const std::vector<std::string>& buckets);

// The store's policy, from the job table. `etcd` is Generations::believed(). Waits in a fiber.
//
//   rhs, snapshot      kept until the job ends, but a snapshot is a cache while the job's x lacks room
//   matrix             as its record and its uses say; until the commit, as its upload's claim does
//   patch              as the uses of its root that list it say
//   manifest, panel    stay as long as the matrix does; the panels of a solved job are a cache
//   result             kept until the job is deleted
//   calibration          belongs to no job, and is dropped once it is left alone
//   record             kept, since a deleted job's is its tombstone
//
// The matrix and rhs of an upload that its job no longer lists are dropped.
// Fails, so that everything is kept, until this worker has joined a generation.
// An answer that asks for more than `confirm_from` does is only a hint, which spares the voters a write.
Result<Retention> retention_of(const std::string& bucket, KeyValue& etcd, const Settings& settings,
                               Retention confirm_from = Retention::held_cache);

}  // namespace farsolve::control
