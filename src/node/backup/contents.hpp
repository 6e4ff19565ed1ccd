#pragma once

#include <vector>

#include "farsolve/backup.pb.h"
#include "node/jobs/records.hpp"

// What a backup has of a job: its record, and what cannot be computed again. A job's blocks never change, so
// a record and the blocks that it names are consistent whenever they are read. Calls wait in a fiber, and
// throw Failure.
namespace farsolve::node {

// Its x and its b, as far as the cluster keeps them.
std::vector<pb::Blob> blobs_of(const pb::Job& job);
// It is acknowledged, and has not ended or has a pin that holds. See control::kServedAtKey.
bool holds_matrix(const pb::Job& job, std::optional<double> served_at_s);
// Those of the matrix, its manifest and its patches.
std::vector<std::string> buckets_of(const pb::StoredMatrix& matrix);

struct Stock {
  // `wanted` are of one bucket. Any block with the content of one will do.
  void take(const std::vector<store::BlockId>& wanted, const std::vector<store::Holding>& inventory);
  void take(store::Store& store, const pb::Blob& blob);
  // Until a manifest or a listing is found, the parts that it names are not missed.
  void take_matrix(store::Store& store, const pb::Job& job);

  std::vector<store::Holding> found;
  std::vector<store::BlockId> missing;
};

pb::SavedBlock saved_block(const store::BlockId& block);

// Of the next jobs after that id, or of that id alone, those that a client may have relied on.
pb::SavedJobs save_jobs_after(control::JobTable& table, Records& records, const std::string& id,
                              bool with_pinned);
pb::SavedJobs save_job(control::JobTable& table, Records& records, const std::string& id, bool with_pinned);
// Fails with not_found if some are gone.
pb::SavedBlocks save_matrix(store::Store& store, const pb::Job& job);

// Adds to the jobs the proofs of their coded matrices: see node/saving/slab_proof.hpp.
pb::SavedJobs with_proofs(store::Store& store, pb::SavedJobs page);

}  // namespace farsolve::node
