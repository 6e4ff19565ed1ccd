#include "control/jobs/retention.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/jobs/job_table.hpp"
#include "control/jobs/provisional.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

bool is_matrix(const BucketName& bucket) { return bucket.kind == "matrix" || bucket.kind == "manifest"; }

std::vector<Read> reads_for(const BucketName& bucket) {
  std::vector<Read> reads{{KeyRange::only(kJobs.key(bucket.job_id))}};
  if (is_matrix(bucket)) reads.insert(reads.end(), {{kUploads.all()}, {kQueue.all()}, {kBorrowers.all()}});
  return reads;
}

Retention kept(const BucketName& bucket, bool parity_deferred) {
  return bucket.kind == "matrix" && parity_deferred ? Retention::keep_copies : Retention::keep;
}

// The most that any of the jobs which share it needs.
Retention for_borrowers(const BucketName& bucket, const std::vector<Entry>& listings) {
  Retention most = Retention::drop;
  for (const Entry& listing : listings) {
    const auto summary = decode<pb::JobSummary>(listing);
    const bool idle = summary.state() == pb::UPLOADING && summary.claim().state() == pb::Claim::LAPSED;
    if (!idle && std::ranges::count(summary.borrows_from(), bucket.job_id) > 0)
      most = std::min(most, kept(bucket, summary.claim().parity_deferred()));
  }
  return most;
}

// Clocks of two nodes meet here, but their skew can only change how long a cache lasts. The cluster's time
// may have come from one machine that started with a wrong clock, so this machine's must agree that it is
// over.
Retention of_ended_matrix(const pb::Job& job, const Settings& settings) {
  if (job.state() == pb::DELETED || job.matrix().manifest().digests().empty()) return Retention::drop;
  const double time_s = std::min(this_runtime().cluster_time_s(), this_runtime().unix_time_s());
  const double age_s = time_s - job.timing().ended_at_s();
  return age_s < settings.cache_retention_s ? Retention::cache : Retention::drop;
}

bool may_need_comparing(const pb::Job& job) {
  if (job.state() == pb::DELETED || !job.assembled() || job.contested()) return false;
  const double age_s = this_runtime().cluster_time_s() - job.timing().ended_at_s();
  return (!job.compared() || awaits_acknowledgement(job)) && age_s < 2 * kTimeToCompareS;
}

Retention for_owner(const BucketName& bucket, const pb::JobRecord& record, const Settings& settings) {
  const pb::Job& job = record.job();
  const bool lacks_room = job.state() == pb::UPLOADING ? !holds_room(job.claim()) && !awaits_more_room(job)
                                                       : has_given_up_room(job);
  if (bucket.kind == "matrix" && lacks_room) return Retention::cache;
  if (bucket.kind == "rhs" && lacks_room && job.claim().starts_afresh()) return Retention::cache;
  const bool saves_work = bucket.kind == "snapshot" || bucket.kind == "batch";
  if (saves_work && job.state() == pb::RUNNING && job.progress().result_lacks_room()) return Retention::cache;
  if (record.has_job() && !has_ended(job.state())) return kept(bucket, defers_parity(job, settings));
  const bool is_input = is_matrix(bucket) || bucket.kind == "rhs";
  if (is_input && awaits_acknowledgement(job) && !is_abandoned(job, settings)) return kept(bucket, true);
  // Until its ending is on record in the store, a disaster would bring the job back as it was before.
  if (!job.input_digest().empty() && job.recorded_state() != job.state()) return Retention::keep;
  if (bucket.kind == "declared" && may_need_comparing(job)) return Retention::keep;
  if (is_matrix(bucket) || bucket.kind == "declared")
    return record.has_job() ? of_ended_matrix(job, settings) : Retention::drop;
  const bool has_factors = !job.attempts().empty() && job.attempts().rbegin()->has_saved_factors();
  if (bucket.kind == "panel" && job.state() == pb::SOLVED && has_factors)
    return of_ended_matrix(job, settings);
  if (bucket.kind == "rhs" && job.has_scales() && job.state() == pb::SOLVED) return Retention::keep;
  if (bucket.kind == "rhs" || saves_work || bucket.kind == "panel" || bucket.kind == "rehearsal")
    return Retention::drop;
  if (bucket.kind == "result" && job.state() == pb::DELETED) return Retention::drop;
  return Retention::keep;
}

Retention judge(const BucketName& bucket, const Outcome& seen, const Settings& settings) {
  const Retention own = for_owner(bucket, decode<pb::JobRecord>(seen.single(0)), settings);
  if (!is_matrix(bucket)) return own;
  return std::min({own, for_borrowers(bucket, seen.reads[1]), for_borrowers(bucket, seen.reads[2]),
                   for_borrowers(bucket, seen.reads[3])});
}

}  // namespace

Result<Retention> retention_of(const std::string& bucket, KeyValue& etcd, const Settings& settings,
                               Retention confirm_from) {
  const auto name = parse_bucket_name(bucket);
  if (!name || name->kind == "record" || name->kind == "recovery") return Retention::keep;
  return capture([&] {
    // A hint is enough to keep something, but not to lose it.
    const auto reads = reads_for(*name);
    const Retention hint = judge(*name, etcd.peek(reads).value(), settings);
    if (hint < confirm_from) return hint;
    return judge(*name, etcd.commit({.reads = reads}).value(), settings);
  });
}

}  // namespace farsolve::control
