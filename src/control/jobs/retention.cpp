#include "control/jobs/retention.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/jobs/flushed_rows.hpp"
#include "control/jobs/job_table.hpp"
#include "control/jobs/provisional.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

// Reads from the voters, as a hint or with their confirmation.
using Look = std::function<Outcome(const std::vector<Read>&)>;

// Their values are times, as that of kServedAtKey is.
constexpr Folder kHolds{"restoring/"};
constexpr std::size_t kHoldsInAWrite = 100;

// The x of a job that the table lacks is kept anyway.
bool can_be_held(const BucketName& name) {
  return name.kind == "matrix" || name.kind == "manifest" || name.kind == "patch" || name.kind == "rhs";
}

void change_holds(KeyValue& etcd, const std::vector<std::string>& buckets,
                  const std::function<void(const std::string& key, Transaction&)>& change) {
  std::vector<std::string> keys;
  for (const std::string& bucket : buckets) {
    if (can_be_held(parse_bucket_name(bucket).value_or(BucketName()))) keys.push_back(kHolds.key(bucket));
  }
  while (!keys.empty()) {
    Transaction some;
    for (std::size_t i = 0; i < kHoldsInAWrite && !keys.empty(); ++i)
      change(keys.back(), some), keys.pop_back();
    etcd.commit(some).value();
  }
}

// A committed job of data format 2 lists no upload.
bool is_of_dropped_upload(const BucketName& bucket, const pb::Job& job) {
  if (job.uploads().empty() && job.state() != pb::UPLOADING) return false;
  return std::ranges::count(job.uploads(), bucket.upload, &pb::Upload::number) == 0;
}

// Of the parts of A that no matrix's record names.
Retention of_upload(const BucketName& name, const pb::JobRecord& record, const Settings& settings) {
  const pb::Job& job = record.job();
  if (!record.has_job() || job.state() != pb::UPLOADING) return Retention::drop;
  if (keeps_flushed_rows(job, name.upload)) return Retention::keep;
  if (!holds_room(job.claim()) && !awaits_more_room(job)) return Retention::cache;
  // The job goes by its latest upload, whose senders say nothing for another's.
  const auto own = std::ranges::find(job.uploads(), name.upload, &pb::Upload::number);
  if (own != job.uploads().end() && !own->rereadable()) return Retention::keep;
  return defers_parity(job, settings) ? Retention::keep_copies : Retention::keep;
}

Retention of_matrix(const BucketName& name, const pb::JobRecord& record, const Matrix& matrix,
                    const Settings& settings) {
  Retention sealed = Retention::drop;  // by any upload, since their manifests share a bucket
  for (const std::uint64_t upload : uploads_of(matrix))
    sealed = std::min(sealed, tenure_of(in_upload(matrix, upload), settings, time_for_expiry_s()).retention);
  if (is_model_id(name.job_id)) return sealed;  // its jobs use it from their first request
  const Retention unsealed = name.kind == "matrix" && is_of_dropped_upload(name, record.job())
                                 ? Retention::drop
                                 : of_upload(name, record, settings);
  // A manifest is small, and its parts are useless without it.
  if (name.kind == "manifest")
    return std::min(sealed, unsealed) == Retention::drop ? Retention::drop : Retention::keep;
  if (!matrix.record) return unsealed;
  return std::min(tenure_of(in_upload(matrix, name.upload), settings, time_for_expiry_s()).retention,
                  unsealed);
}

// It has had its parity from the start.
Retention of_patch(const BucketName& name, const Matrix& root, const Settings& settings) {
  const Tenure tenure = tenure_of(with_patches(root, {&name.upload, 1}), settings, time_for_expiry_s());
  return tenure.is_held() ? Retention::keep : tenure.retention;
}

// The others could only ask for more.
Tenure tenure_by_some_uses(const std::string& id, const Look& look, const Settings& settings) {
  const Outcome seen = look({some_of_matrix(id), {KeyRange::only(kServedAtKey)}});
  return tenure_of(matrix_in(seen.reads[0], seen.single(1)), settings, time_for_expiry_s());
}

// Of what serves only those who come back to the job's matrix.
Retention beside_matrix(const pb::Job& job, const Look& look, const Settings& settings) {
  if (job.state() == pb::DELETED || job.input_digest().empty()) return Retention::drop;
  if (job.matrix().has_computed() && tenure_by_some_uses(matrix_id_of(job), look, settings).stored)
    return Retention::cache;
  const Outcome seen = look({{KeyRange::only(kMatricesAgreeKey)},
                             {keys_of_matrix(matrix_id_of(job))},
                             {KeyRange::only(kServedAtKey)}});
  const Matrix root = in_upload(matrix_in(seen.reads[1], seen.single(2)), upload_of(job.matrix()));
  const Tenure tenure = tenure_of(with_patches(root, patches_of(job)), settings, time_for_expiry_s());
  return tenure.stored || seen.single(0).value != kMatricesAgree ? Retention::cache : Retention::drop;
}

// Whether some job keeps the matrix of that upload, and so may take its slabs again.
bool is_stored_for_others(const BucketName& name, const Look& look, const Settings& settings) {
  const Outcome seen = look(
      {{KeyRange::only(kMatricesAgreeKey)}, {keys_of_matrix(name.job_id)}, {KeyRange::only(kServedAtKey)}});
  const Matrix matrix = in_upload(matrix_in(seen.reads[1], seen.single(2)), name.upload);
  return seen.single(0).value != kMatricesAgree ||
         tenure_of(matrix, settings, time_for_expiry_s()).retention != Retention::drop;
}

Retention of_job(const BucketName& bucket, const pb::JobRecord& record, const Look& look,
                 const Settings& settings) {
  const pb::Job& job = record.job();
  // Data format 2 had "declared" buckets, which nothing reads.
  if ((bucket.kind == "rhs" && is_of_dropped_upload(bucket, job)) || bucket.kind == "declared")
    return Retention::drop;
  // It must outlast voters that have forgotten it, and whoever aborts again and again must not fill the
  // disks.
  if (bucket.kind == "mark") {
    if (!record.has_job() || has_ended(job.state())) return Retention::drop;
    return is_of_dropped_upload(bucket, job) ? Retention::cache : Retention::keep;
  }
  // The proof of a coded matrix, whose job is deleted or has been committed with another.
  if (bucket.kind == "result" && bucket.upload != 0 &&
      (job.state() == pb::DELETED || is_of_dropped_upload(bucket, job))) {
    if (is_stored_for_others(bucket, look, settings)) return Retention::keep;
    if (job.state() != pb::DELETED) return Retention::cache;
  }
  const bool saves_work = bucket.kind == "snapshot" || bucket.kind == "batch" || bucket.kind == "replies";
  if (saves_work && job.state() == pb::RUNNING && job.progress().result_lacks_room()) return Retention::cache;
  if (record.has_job() && !has_ended(job.state())) return Retention::keep;
  if (bucket.kind == "rhs" && awaits_acknowledgement(job) && !is_abandoned(job, settings))
    return Retention::keep;
  // Until its ending is on record in the store, a disaster would bring the job back as it was before.
  if (!job.input_digest().empty() && !is_on_record(job)) return Retention::keep;
  const bool has_factors = !job.attempts().empty() && job.attempts().rbegin()->has_saved_factors();
  if (bucket.kind == "panel" && job.state() == pb::SOLVED && has_factors)
    return beside_matrix(job, look, settings);
  if (bucket.kind == "rhs" && keeps_rhs_with_result(job)) return Retention::keep;
  if (bucket.kind == "rhs" || saves_work || bucket.kind == "panel" || bucket.kind == "rehearsal")
    return Retention::drop;
  if (bucket.kind == "result" && job.state() == pb::DELETED) return Retention::drop;
  return Retention::keep;
}

Retention judge(const BucketName& name, const Look& look, const Settings& settings) {
  const bool is_matrix = name.kind == "matrix" || name.kind == "manifest" || name.kind == "patch";
  if (is_model_id(name.job_id) &&
      tenure_by_some_uses(name.job_id, look, settings).retention == Retention::keep)
    return Retention::keep;
  std::vector<Read> reads{{KeyRange::only(kJobs.key(name.job_id))}};
  if (is_matrix)
    reads.insert(
        reads.end(),
        {{KeyRange::only(kMatricesAgreeKey)}, {keys_of_matrix(name.job_id)}, {KeyRange::only(kServedAtKey)}});
  if (can_be_held(name))
    reads.push_back({KeyRange::only(kHolds.key(bucket_name(name.kind, name.job_id, name.upload)))});
  const Outcome seen = look(reads);
  if (const auto held_at_s = can_be_held(name) ? served_at_in(seen.single(reads.size() - 1)) : std::nullopt;
      held_at_s && time_for_expiry_s() < *held_at_s + settings.upload_expiry_s)
    return Retention::keep;
  const auto record = decode<pb::JobRecord>(seen.single(0));
  if (!is_matrix) return of_job(name, record, look, settings);
  if (seen.single(1).value != kMatricesAgree)
    throw Failure(error(Code::unavailable, "The records of the matrices are being restored."));
  const Matrix matrix = matrix_in(seen.reads[2], seen.single(3));
  if (name.kind == "patch") return of_patch(name, matrix, settings);
  return of_matrix(name, record, matrix, settings);
}

}  // namespace

std::vector<std::string> input_buckets(const pb::Job& job) {
  std::vector<std::string> buckets;
  for (const auto kind : {"matrix", "rhs"}) {
    if (job.uploads().empty()) buckets.push_back(bucket_name(kind, job.id()));
    for (const pb::Upload& upload : job.uploads())
      buckets.push_back(bucket_name(kind, job.id(), upload.number()));
  }
  for (const pb::Upload& upload : job.uploads()) {
    if (job.has_patch())
      buckets.push_back(patch_bucket(job.matrix(), patch_number(job.id(), upload.number())));
  }
  return buckets;
}

void hold_buckets(KeyValue& etcd, const std::vector<std::string>& buckets) {
  const std::string time = fmt::format("{:.3f}", this_runtime().cluster_time_s());
  change_holds(etcd, buckets, [&](const std::string& key, Transaction& write) {
    write.puts.push_back({key, time});
  });
}

void release_buckets(KeyValue& etcd, const std::vector<std::string>& buckets) {
  change_holds(etcd, buckets, [](const std::string& key, Transaction& write) {
    write.erasures.push_back(KeyRange::only(key));
  });
}

Result<Retention> retention_of(const std::string& bucket, KeyValue& etcd, const Settings& settings,
                               Retention confirm_from) {
  const auto name = parse_bucket_name(bucket);
  if (!name || name->kind == "record" || name->kind == "recovery" || name->kind == "key")
    return Retention::keep;
  return capture([&] {
    // A hint is enough to keep something, but not to lose it.
    const Look peek = [&](const std::vector<Read>& reads) { return etcd.peek(reads).value(); };
    const Look confirm = [&](const std::vector<Read>& reads) {
      return etcd.commit({.reads = reads}).value();
    };
    const Retention hint = judge(*name, peek, settings);
    return hint < confirm_from ? hint : judge(*name, confirm, settings);
  });
}

}  // namespace farsolve::control
