#include "node/ingest/upload.hpp"

#include <fmt/ranges.h>

#include <set>

#include "control/jobs/flushed_rows.hpp"
#include "control/jobs/readers.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/claim.hpp"
#include "core/api/run.hpp"
#include "core/digest.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "node/jobs/shape.hpp"
#include "store/space/sizes.hpp"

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

// Before every change. A stored job may be older than invariant 4, and keep all that only by itself.
void hand_down_to_last_upload(pb::Job& job) {
  if (!job.subject().empty() || job.uploads().empty()) return;
  pb::Upload& last = *job.mutable_uploads()->rbegin();
  last.set_label(job.label());
  last.set_group(job.group());
  job.set_subject(subject_of(last));
}

std::string short_for(std::string_view text) { return to_hex(sha256(text).substr(0, 12)); }

// After every change.
void keep_job_in_step(pb::Job& job) {
  const pb::Upload& last = *job.uploads().rbegin();
  job.set_rereadable(last.rereadable());
  job.set_label(last.label());
  job.set_group(last.group());
  control::turn_to(job, subject_of(last));
  const std::vector<std::string> buckets = buckets_in_room_of(job, last.run());
  pb::Claim& claim = *job.mutable_claim();
  claim.mutable_buckets()->Assign(buckets.begin(), buckets.end());
  const store::StoredBytes held = store::stored_size(claim);
  claim.set_coded_size(last.coding().stored_bytes());
  if (store::stored_size(claim) > held && holds_room(claim)) ask_for_more_room(claim);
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
  auto oldest = std::ranges::find_if(uploads, is_private_run, &pb::Upload::run);
  if (oldest == uploads.end()) oldest = std::ranges::find_if_not(uploads, control::is_flushed);
  if (oldest == uploads.end())
    throw Failure(
        error(Code::no_space, "job {} has {} runs open, and may have no more", job.id(), kMostUploads));
  uploads.erase(oldest);
}

void drop_uploads(pb::Job& job, const std::function<bool(const pb::Upload&)>& goes) {
  hand_down_to_last_upload(job);
  auto& uploads = *job.mutable_uploads();
  uploads.erase(std::remove_if(uploads.begin(), uploads.end(), goes), uploads.end());
  keep_job_in_step(job);
}

}  // namespace

Result<pb::Upload> upload_for(const pb::Job& job, const std::string& run) {
  if (job.state() != pb::UPLOADING) {
    pb::Upload sealed = job.uploads().empty() ? pb::Upload() : job.uploads(0);
    sealed.set_n(job.n());
    sealed.set_dtype(job.matrix().dtype());
    if (job.matrix().has_coding() && !job.matrix().has_patched())
      *sealed.mutable_coding() = job.matrix().coding();
    return checked(sealed);
  }
  const auto found = std::ranges::find(job.uploads(), run, &pb::Upload::run);
  if (found != job.uploads().end()) return checked(*found);
  if (!is_private_run(run))
    return error(Code::not_found, "There is no upload of the run '{}' in job {}.", run, job.id());
  return error(Code::not_found,
               "There is no upload of this sender in job {} any more. If several processes hand over one "
               "matrix, then {}.",
               job.id(), how_to_get_a_run(job.id()));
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

const pb::Upload* listed_upload(const pb::Job& job, std::uint64_t number) {
  const auto found = std::ranges::find(job.uploads(), number, &pb::Upload::number);
  return found == job.uploads().end() ? nullptr : &*found;
}

std::vector<const pb::Upload*> flushed_beside(const pb::Job& job, const std::string& run) {
  std::vector<const pb::Upload*> others;
  for (const pb::Upload& upload : job.uploads()) {
    if (upload.run() != run && control::keeps_flushed_rows(job, upload.number())) others.push_back(&upload);
  }
  return others;
}

std::vector<std::string> buckets_in_room_of(const pb::Job& job, const std::string& run) {
  std::vector<std::string> buckets = control::input_buckets(job);
  for (const pb::Upload* other : flushed_beside(job, run))
    std::erase(buckets, bucket_name("matrix", job.id(), other->number()));
  return buckets;
}

Seconds age_of(const pb::Upload& upload) {
  return Seconds(this_runtime().cluster_time_s() - 1e-6 * double(upload.number()));
}

std::string subject_of(const pb::Upload& upload) {
  const std::string by_name = fmt::format("{} {} {}", upload.run(), upload.n(), int(upload.dtype()));
  const std::string opening = upload.opening() == 0 ? "" : fmt::format("/{}", upload.opening());
  return short_for(fmt::format("{}/{}{}", upload.origin().empty() ? by_name : upload.origin(),
                               is_chosen_run(upload.run()) ? upload.aborted() : 0, opening));
}

void set_origin(pb::Upload& upload, const Origin& origin) {
  constexpr std::string_view kOfRows = "rows/";
  if (origin.model) {
    // Its commit may go on in another run and shape.
    upload.set_origin(short_for(fmt::format("{} {} {}", origin.stated, origin.model->parameter(),
                                            fmt::join(origin.model->file().digests(), ""))));
  } else if (!origin.matrix_of.empty()) {
    upload.set_origin(short_for(fmt::format("{} {} {}", origin.stated, origin.matrix_of, upload.run())));
  } else if (!origin.stated.empty() && !is_issued_run(upload.run())) {
    upload.set_origin(fmt::format("{}{}", kOfRows, short_for(origin.stated)));
  } else if (!upload.origin().starts_with(kOfRows)) {
    upload.clear_origin();
  }
}

void ask_for_more_room(pb::Claim& claim) {
  if (claim.state() != pb::Claim::WAITING) claim.set_outgrown_at_s(this_runtime().cluster_time_s());
  if (!has_given_way(claim)) claim.clear_stalled_at_s();  // to wait for more is not to give way
  claim.set_state(pb::Claim::WAITING);
}

void open_upload(pb::Job& job, const std::string& run, const MatrixParts& parts, bool rereadable,
                 const UploadChange& change) {
  hand_down_to_last_upload(job);
  auto& uploads = *job.mutable_uploads();
  pb::Upload upload;
  if (const auto earlier = std::ranges::find(uploads, run, &pb::Upload::run); earlier != uploads.end()) {
    const Status fits = check_fits(job, *earlier, parts);
    if (is_issued_run(run)) fits.value();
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
  change(*uploads.Add() = std::move(upload));
  keep_job_in_step(job);
}

void change_upload(pb::Job& job, std::uint64_t number, const UploadChange& change) {
  require(listed_upload(job, number), "the upload to change is the job's");
  hand_down_to_last_upload(job);
  change(*std::ranges::find(*job.mutable_uploads(), number, &pb::Upload::number));
  keep_job_in_step(job);
}

void abort_upload(pb::Job& job, std::uint64_t number) {
  change_upload(job, number, [&](pb::Upload& upload) {
    probe("node.upload_aborted");
    if (!is_issued_run(upload.run()))
      upload.clear_rounding(), upload.clear_float32();  // its senders that are left open it again
    upload.set_aborted(number);
    upload.clear_contradicted();
    upload.clear_coding();
    upload.clear_was_recalled();
    upload.set_number(next_number(job));
  });
}

void end_upload(pb::Job& job, std::uint64_t number) {
  if (job.uploads_size() == 1) return abort_upload(job, number);
  drop_uploads(job, [&](const pb::Upload& upload) { return upload.number() == number; });
}

void drop_unflushed_beside(pb::Job& job, std::uint64_t number) {
  require(listed_upload(job, number), "the upload to keep is the job's");
  drop_uploads(
      job, [&](const pb::Upload& other) { return other.number() != number && !control::is_flushed(other); });
}

void keep_only_upload(pb::Job& job, std::uint64_t number) {
  require(listed_upload(job, number), "the upload to keep is the job's");
  drop_uploads(job, [&](const pb::Upload& other) { return other.number() != number; });
}

}  // namespace farsolve::node
