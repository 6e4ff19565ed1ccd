#include "node/ingest/upload.hpp"

#include <set>

#include "control/jobs/retention.hpp"
#include "core/api/run.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "node/jobs/shape.hpp"

namespace farsolve::node {
namespace {

// A record comes from the voters, and a damaged one must fail the request, not every worker that reads it.
Result<pb::Upload> checked(const pb::Upload& upload) {
  return capture([&] {
    validate(check_shape({upload.n(), 1, upload.dtype()}).ok(), "an upload has a possible shape");
    validate(all_between(upload.homes(), 0, upload.workers_size()), "an upload's homes are its workers");
    return upload;
  });
}

void check_invariants(const pb::Job& job) {
  require(job.state() == pb::UPLOADING, "a sealed upload never changes");
  validate(job.uploads_size() <= kMostUploads, "a job has few uploads");
  std::set<std::string> runs;
  std::set<std::uint64_t> numbers;
  for (const pb::Upload& upload : job.uploads()) {
    validate(runs.insert(upload.run()).second, "a run has one upload");
    validate(numbers.insert(upload.number()).second, "two runs never share an upload");
    validate(upload.number() > 0 && upload.number() <= job.latest_upload(), "an upload's number is spent");
  }
}

// After every change.
void keep_job_in_step(pb::Job& job) {
  job.set_rereadable(job.uploads().rbegin()->rereadable());
  const std::vector<std::string> buckets = control::input_buckets(job);
  job.mutable_claim()->mutable_buckets()->Assign(buckets.begin(), buckets.end());
  check_invariants(job);
}

// By the clock, since a job that has expired leaves no record, and may leave data.
std::uint64_t next_number(pb::Job& job) {
  const auto microseconds = std::uint64_t(1e6 * this_runtime().cluster_time_s());
  job.set_latest_upload(std::max(job.latest_upload() + 1, microseconds));
  return job.latest_upload();
}

// A private run has one sender, which can begin again by itself.
void drop_least_valuable(pb::Job& job) {
  auto& uploads = *job.mutable_uploads();
  const auto oldest_private = std::ranges::find_if(uploads, is_private_run, &pb::Upload::run);
  uploads.erase(oldest_private == uploads.end() ? uploads.begin() : oldest_private);
}

}  // namespace

Result<pb::Upload> upload_for(const pb::Job& job, const std::string& run) {
  if (job.state() != pb::UPLOADING) {
    pb::Upload sealed = job.uploads().empty() ? pb::Upload() : job.uploads(0);
    sealed.set_n(job.n());
    sealed.set_dtype(job.matrix().dtype());
    return checked(sealed);
  }
  const auto found = std::ranges::find(job.uploads(), run, &pb::Upload::run);
  if (found != job.uploads().end()) return checked(*found);
  if (!is_private_run(run))
    return error(Code::not_found, "There is no upload of the run '{}' in job {}.", run, job.id());
  return error(Code::not_found,
               "There is no upload of this sender in job {} any more. If several processes hand over one "
               "matrix, they must all name the same run.",
               job.id());
}

Status check_fits(const pb::Job& job, const pb::Upload& upload, const MatrixParts& parts) {
  if (upload.n() == parts.n && upload.dtype() == parts.dtype) return {};
  return error(
      Code::invalid,
      "this is a {} matrix with n = {}, and the same run of job {} has been opened for a {} one with "
      "n = {}; all its senders must give the same n and matrix_dtype, and another matrix needs "
      "another run",
      name_of(parts.dtype), parts.n, job.id(), name_of(upload.dtype()), upload.n());
}

pb::Upload& open_upload(pb::Job& job, const std::string& run, const MatrixParts& parts, bool rereadable) {
  auto& uploads = *job.mutable_uploads();
  pb::Upload upload;
  if (const auto earlier = std::ranges::find(uploads, run, &pb::Upload::run); earlier != uploads.end()) {
    const Status fits = check_fits(job, *earlier, parts);
    if (is_named_run(run)) fits.value();
    if (fits) upload = *earlier;
    uploads.erase(earlier);
  }
  if (upload.number() == 0) {
    upload.set_number(next_number(job));
    upload.set_run(run);
    upload.set_n(parts.n);
    upload.set_dtype(parts.dtype);
    upload.set_rereadable(true);
  }
  upload.set_rereadable(upload.rereadable() && rereadable);
  if (uploads.size() == kMostUploads) drop_least_valuable(job);
  pb::Upload& latest = *uploads.Add() = std::move(upload);
  keep_job_in_step(job);
  return latest;
}

void abort_upload(pb::Job& job, std::uint64_t number) {
  for (pb::Upload& upload : *job.mutable_uploads()) {
    if (upload.number() != number) continue;
    probe("node.upload_aborted");
    if (!is_named_run(upload.run()))
      upload.clear_rounding(), upload.clear_float32();  // its senders that are left open it again
    upload.set_aborted(number);
    upload.clear_contradicted();
    upload.set_number(next_number(job));
  }
  keep_job_in_step(job);
}

void contradict_upload(pb::Job& job, std::uint64_t number) {
  for (pb::Upload& upload : *job.mutable_uploads()) {
    if (upload.number() == number) upload.set_contradicted(true);
  }
  check_invariants(job);
}

void keep_only_upload(pb::Job& job, std::uint64_t number) {
  require(has_upload(job, number), "the upload to keep is the job's");
  const pb::Upload kept = *std::ranges::find(job.uploads(), number, &pb::Upload::number);
  job.clear_uploads();
  *job.add_uploads() = kept;
  keep_job_in_step(job);
}

bool has_upload(const pb::Job& job, std::uint64_t number) {
  return std::ranges::count(job.uploads(), number, &pb::Upload::number) > 0;
}

}  // namespace farsolve::node
