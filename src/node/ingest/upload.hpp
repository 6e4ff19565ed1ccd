#pragma once

#include <string>

#include "core/api/parts.hpp"
#include "farsolve/job.pb.h"

// The uploads in a job's record. An upload is what one run has sent (see core/api/run.hpp). It has a number,
// which names its buckets and its pieces, so nothing has to find out whose rows it holds.
//
//   1. A job has at most one upload for each run, and at most kMostUploads. The latest to be opened is last,
//      and the job claims room for that one. The others lie in the same room, and go when it runs out.
//   2. No number is used twice under an id, and an upload never changes its run or its shape.
//   3. A committed job has only the upload that its commit has sealed. One of data format 2 has none.
//
// Every change below checks these. The store drops what belongs to no upload that the job lists.
//
// Senders that name no run meet in the unnamed upload, whose rows may therefore be anybody's. They count
// only if the commit names their digests, or a sender that is still there does: see shares.hpp.
namespace farsolve::node {

inline constexpr int kMostUploads = 8;

inline MatrixParts parts_of(const pb::Upload& upload) { return {upload.n(), upload.dtype()}; }

// Where the parts of this run go: to its own upload, or to the sealed one if the job has been committed.
// Fails with not_found.
Result<pb::Upload> upload_for(const pb::Job& job, const std::string& run);
// Fails with invalid unless the upload is of such a matrix.
Status check_fits(const pb::Job& job, const pb::Upload& upload, const MatrixParts& parts);

// The rest is for jobs that are uploading.

// Joins the run's upload, or begins it. A named run is refused another shape, by a Failure; any other
// begins anew.
pb::Upload& open_upload(pb::Job& job, const std::string& run, const MatrixParts& parts, bool rereadable);
// What it holds is void, and its run goes on in an empty upload.
void abort_upload(pb::Job& job, std::uint64_t number);
// From then on, only a commit that names its parts itself can seal it.
void contradict_upload(pb::Job& job, std::uint64_t number);
// Drops all the others. The commit does so, and so does an upload that they leave no room for.
void keep_only_upload(pb::Job& job, std::uint64_t number);
bool has_upload(const pb::Job& job, std::uint64_t number);

}  // namespace farsolve::node
