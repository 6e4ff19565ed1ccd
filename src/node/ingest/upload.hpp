#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/api/parts.hpp"
#include "farsolve/job.pb.h"

// The uploads in a job's record. An upload is what one run has sent (see core/api/run.hpp). It has a number,
// which names its buckets and its pieces, so nothing has to find out whose rows it holds.
//
//   1. A job has at most one upload for each run, and at most kMostUploads. The latest to be opened is last,
//      and the job claims room for that one. The others lie in the same room, and go when it runs out.
//      Flushed ones lie outside of it, and stay: see control::is_flushed().
//   2. No number is used twice under an id, and an upload never changes its run or its shape.
//   3. A committed job has only the upload that its commit has sealed. One of data format 2 has none.
//   4. The job's label, group and readers are those of its last upload, and so in the end the sealed one's.
//   5. So is the room that it claims for a coded matrix. To claim more, it goes back into the line.
//
// Every change below checks these. The store drops what belongs to no upload that the job lists.
//
// Any wait can lose a request its upload, to a rival, an abort or a cancel. So a request carries the number
// that it has checked, and listed_upload() alone says whether a later reading of the job still has that.
namespace farsolve::node {

inline constexpr int kMostUploads = 8;

inline MatrixParts parts_of(const pb::Upload& upload) { return {upload.n(), upload.dtype()}; }

// Where the parts of this run go: to its own upload, or to the sealed one if the job has been committed.
// Fails with not_found.
Result<pb::Upload> upload_for(const pb::Job& job, const std::string& run);
// Fails with invalid unless the upload is of such a matrix.
Status check_fits(const pb::Job& job, const pb::Upload& upload, const MatrixParts& parts);

// Null if it is gone.
const pb::Upload* listed_upload(const pb::Job& job, std::uint64_t number);
// The flushed uploads of the job's other runs.
std::vector<const pb::Upload*> flushed_beside(const pb::Job& job, const std::string& run);
// Those whose contents count towards the room that this run claims: all but the matrices of those uploads.
std::vector<std::string> buckets_in_room_of(const pb::Job& job, const std::string& run);
Seconds age_of(const pb::Upload& upload);
// Stands for its numbers, which nobody knows before the commit: see control/jobs/readers.hpp. It is their
// origin, or else the run and the shape. A chosen run that has had to be aborted may have met other numbers.
std::string subject_of(const pb::Upload& upload);

// What a request says of the numbers that it brings.
struct Origin {
  std::string stated;  // by the client: equal only for the same numbers. It may not know
  std::string matrix_of = {};
  const std::optional<pb::ComputedMatrix>& model;
};
// An issued run is its own origin. Senders of rows that state none join those that have.
void set_origin(pb::Upload& upload, const Origin& origin);

// The rest is for jobs that are uploading.

// It gives up what it holds, and goes back into the line.
void ask_for_more_room(pb::Claim& claim);

using UploadChange = std::function<void(pb::Upload&)>;

// Joins the run's upload, or begins it, and changes it. An issued run is refused another shape, by a Failure;
// any other begins anew. Fails with no_space if all places are taken by flushed uploads.
void open_upload(
    pb::Job& job, const std::string& run, const MatrixParts& parts, bool rereadable,
    const UploadChange& change = [](pb::Upload&) {});
// The job must list it, here and below.
void change_upload(pb::Job& job, std::uint64_t number, const UploadChange& change);
// What it holds is void, and its run goes on in an empty upload.
void abort_upload(pb::Job& job, std::uint64_t number);
// Like an abort, but it leaves the list too, unless it is the only one.
void end_upload(pb::Job& job, std::uint64_t number);
// For an upload that the others leave no room for.
void drop_unflushed_beside(pb::Job& job, std::uint64_t number);
// Drops all the others. Only the commit does so.
void keep_only_upload(pb::Job& job, std::uint64_t number);

}  // namespace farsolve::node
