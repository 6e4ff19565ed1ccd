#pragma once

#include "node/backup/contents.hpp"

// A backup's way into a cluster that serves. The invariants of node/jobs/merge.hpp hold, and these:
//
// 1. A job enters the table only once its blocks are safe, by one compare-and-write, and is on record before
//    the caller hears of it. So a restore can stop anywhere, and be repeated.
// 2. Until then a hold keeps its buckets from being collected. That lapses like an idle upload.
// 3. An ended job that comes without its matrix does not claim one, unless it has yet to be acknowledged.
//
// Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

struct RestoreServices {
  control::JobTable& table;
  store::Store& store;
  const Directory& directory;
  Records& records;
};

// A job that the cluster has gets back the blocks and records that it has lost. `has_new_owner`: the backup
// knows its owner as removed, and the cluster has a user of that name.
pb::RestoredJob restore_job(const RestoreServices& services, const pb::SavedJob& saved, bool has_new_owner);
void restore_block(const RestoreServices& services, const store::BlockId& block, const Buffer& bytes);

// Fails with invalid unless a backup can have such a block.
void check_saved_block(const store::BlockId& block);

}  // namespace farsolve::node
