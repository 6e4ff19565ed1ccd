#include "control/jobs/job_record.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "control/jobs/job_table.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "core/api/job_id.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr int kMarksKept = 32;
constexpr int kMaxRounds = 64;
// A transaction holds 128 operations and 1.5 MiB.
constexpr std::size_t kMostOperations = 100;
constexpr Bytes kMostBytes = 512 * kKiB;

bool same(const google::protobuf::MessageLite& a, const google::protobuf::MessageLite& b) {
  return a.SerializeAsString() == b.SerializeAsString();  // unlike a comparison of fields, true of NaN
}

bool same_input(const pb::Job& a, const pb::Job& b) {
  return a.n() == b.n() && a.rhs_count() == b.rhs_count() && a.dtype() == b.dtype() &&
         a.input_digest() == b.input_digest() && same(a.matrix(), b.matrix()) && same(a.rhs(), b.rhs());
}

// Promise 3: an id names one input, and ends once.
Status check_change(const pb::Job& before, const pb::Job& after) {
  if (after.id() != before.id()) return error(Code::invalid, "A job's id cannot change.");
  if (after.state() == pb::DELETED) return {};
  if (pins_matrix(after) && owner_of(matrix_id_of(after)) != owner_of(after.id()))
    return error(Code::denied, "only the owner of a matrix may keep it; submit the job without that option");
  if (has_ended(before.state())) {
    pb::Job allowed = before;
    *allowed.mutable_shared_with() = after.shared_with();
    if (after.contested()) allowed.set_contested(true);
    if (after.recorded_state() == before.state()) allowed.set_recorded_state(before.state());
    if (!after.acknowledgement_unrecorded()) allowed.clear_acknowledgement_unrecorded();
    if (awaits_acknowledgement(before)) {
      if (!after.has_provisional()) allowed.clear_provisional(), allowed.set_acknowledgement_unrecorded(true);
      *allowed.mutable_stored_at_sites() = after.stored_at_sites();
      *allowed.mutable_wanted_parts() = after.wanted_parts();
      allowed.mutable_timing()->set_acknowledged_at_s(after.timing().acknowledged_at_s());
      if (after.has_claim()) *allowed.mutable_claim() = after.claim();
      allowed.set_parity_wan_bytes(after.parity_wan_bytes());
      allowed.set_takes_parts_again(after.takes_parts_again());
      allowed.set_parts_requested_at_s(after.parts_requested_at_s());
    }
    if (same(allowed, after)) return {};
    return error(Code::conflict, "Job {} has ended and can only be deleted.", before.id());
  }
  if (before.state() == pb::UPLOADING || (before.has_provisional() && after.state() == pb::UPLOADING))
    return {};
  if (after.state() == pb::UPLOADING || !same_input(before, after) ||
      after.has_provisional() > before.has_provisional()) {
    return error(Code::conflict, "Job {} has been acknowledged, so its input cannot change. Use another id.",
                 before.id());
  }
  return {};
}

pb::Job outline_of(const pb::Job& job) {
  pb::Job outline;
  outline.set_n(job.n());
  outline.set_rhs_count(job.rhs_count());
  outline.set_dtype(job.dtype());
  outline.set_epoch(job.epoch());
  outline.mutable_matrix()->set_bucket(name_of_entries(job.matrix()));
  outline.mutable_matrix()->set_dtype(job.matrix().dtype());
  if (job.matrix().has_patched())
    outline.mutable_matrix()->mutable_patched()->set_identity(job.matrix().patched().identity());
  outline.mutable_matrix()->set_kept_at_site(job.matrix().kept_at_site());
  if (job.matrix().has_computed()) {
    *outline.mutable_matrix()->mutable_computed() = job.matrix().computed();
    outline.mutable_matrix()->mutable_computed()->mutable_file()->clear_digests();
  }
  *outline.mutable_options() = job.options();
  *outline.mutable_allocation() = job.allocation();
  outline.set_panel_width(job.panel_width());
  if (job.has_reserved_for()) outline.set_reserved_for(job.reserved_for());
  *outline.mutable_low_rank_allocation()->mutable_team() = job.low_rank_allocation().team();
  *outline.mutable_progress() = job.progress();
  outline.mutable_progress()->clear_saved_batches();
  return outline;
}

// Where an unfinished job is listed, and as what.
std::optional<Transaction::Put> listing_of(const std::optional<pb::Job>& job) {
  if (!job || has_ended(job->state())) return std::nullopt;
  pb::JobSummary summary;
  summary.set_user(job->user());
  summary.set_state(job->state());
  summary.set_paused(is_paused(*job));
  *summary.mutable_claim() = job->claim();
  summary.mutable_claim()->set_parity_deferred(job->state() == pb::UPLOADING ? job->rereadable()
                                                                             : job->has_provisional());
  if (job->state() != pb::UPLOADING) *summary.mutable_outline() = outline_of(*job);
  const Folder& folder = job->state() == pb::UPLOADING ? kUploads : kQueue;
  return Transaction::Put{folder.key(job->id()), summary.SerializeAsString()};
}

Transaction::Put end_of_run(const pb::Job& job) {
  pb::JobSummary summary;
  summary.set_user(job.user());
  summary.set_state(job.state());
  summary.mutable_outline()->mutable_matrix()->set_bucket(name_of_entries(job.matrix()));
  *summary.mutable_outline()->mutable_allocation() = job.allocation();
  summary.mutable_outline()->set_reserved_for(job.reserved_for());
  return {kEnded.key(std::to_string(job.epoch())), summary.SerializeAsString()};
}

void keep_lists_in_step(const std::optional<pb::Job>& before, const pb::Job& after,
                        Transaction& transaction) {
  if (has_ended(after.state())) {
    std::erase_if(transaction.puts,
                  [&](const auto& put) { return put.key.starts_with(log_prefix(after.id())); });
    transaction.erasures = {KeyRange::under(log_prefix(after.id()))};
    if (before && before->state() == pb::RUNNING) transaction.puts.push_back(end_of_run(after));
  }
  const bool awaited = before && awaits_acknowledgement(*before);
  if (awaited && after.state() == pb::UPLOADING)
    transaction.erasures.push_back(KeyRange::under(log_prefix(after.id())));
  if (awaited < awaits_acknowledgement(after)) transaction.puts.push_back({kProvisional.key(after.id()), ""});
  if (awaited > awaits_acknowledgement(after))
    transaction.erasures.push_back(KeyRange::only(kProvisional.key(after.id())));
  const auto was = listing_of(before);
  const auto is = listing_of(after);
  if (was && (!is || is->key != was->key)) transaction.erasures.push_back(KeyRange::only(was->key));
  if (is && (!was || was->value != is->value)) transaction.puts.push_back(*is);
  keep_matrix_in_step(before, after, transaction);
  keep_charge_in_step(before, after, transaction);
}

class Rewrite {
 public:
  Rewrite(KeyValue& etcd, const std::string& id, const std::vector<std::string>& guard_keys) : etcd_(etcd) {
    keys_.push_back(kJobs.key(id));
    keys_.insert(keys_.end(), guard_keys.begin(), guard_keys.end());
    for (const auto& key : keys_) reads_.push_back({KeyRange::only(key)});
  }

  // It starts from a hint, which saves a round between sites: the write's conditions confirm it.
  pb::Job run(const std::function<void(Draft&)>& edit) {
    seen_ = etcd_.peek(reads_).value();
    bool confirmed = false;
    for (int round = 0; round < kMaxRounds; ++round, confirmed = true) {
      const auto record = decode<pb::JobRecord>(seen_.single(0));
      auto draft = capture([&] { return draft_from(record, edit); });
      if (draft && !(record.has_job() && same(record.job(), *draft->job) && draft->also.puts.empty())) {
        if (write(record, draft.value())) return *draft->job;
      } else if (confirmed) {
        return *draft->job;  // or throws the refusal
      } else {
        seen_ = etcd_.commit({.reads = reads_}).value();
      }
    }
    throw Failure(error(Code::unavailable, "Too many others are changing the job. Try again."));
  }

 private:
  Draft draft_from(const pb::JobRecord& record, const std::function<void(Draft&)>& edit) const {
    Draft draft;
    if (record.has_job()) draft.job = record.job();
    for (std::size_t i = 1; i < keys_.size(); ++i) draft.guards.push_back(seen_.single(i));
    edit(draft);
    require(draft.job.has_value(), "an edit leaves a job");
    if (record.has_job() && same(record.job(), *draft.job)) return draft;

    if (record.has_job() && !draft.overrules) check_change(record.job(), *draft.job).value();
    if (has_ended(draft.job->state()) && draft.job->timing().ended_at_s() == 0) {
      draft.job->mutable_timing()->set_ended_at_s(this_runtime().cluster_time_s());
    }
    return draft;
  }

  // Returns whether the draft was written.
  bool write(pb::JobRecord record, const Draft& draft) {
    Transaction transaction = draft.also;
    keep_lists_in_step(record.has_job() ? std::optional(record.job()) : std::nullopt, *draft.job,
                       transaction);

    const std::uint64_t mark = this_runtime().random();
    *record.mutable_job() = *draft.job;
    record.set_version(record.version() + 1);
    record.add_marks(mark);
    if (record.marks_size() > kMarksKept) record.mutable_marks()->erase(record.marks().begin());
    transaction.puts.push_back({keys_.front(), encode(record)});
    for (std::size_t i = 0; i < keys_.size(); ++i)
      transaction.conditions.push_back({keys_[i], seen_.single(i).modified});
    transaction.reads = reads_;

    seen_ = etcd_.commit(transaction).value();
    return seen_.held || was_applied_earlier(mark, record.version());
  }

  bool was_applied_earlier(std::uint64_t mark, Index version) const {
    const auto latest = decode<pb::JobRecord>(seen_.single(0));
    if (std::ranges::find(latest.marks(), mark) != latest.marks().end()) {
      probe("control.found_own_write");
      return true;
    }
    if (latest.version() - version >= kMarksKept) {
      throw Failure(error(Code::unavailable, "It is not known whether the job was changed. Try again."));
    }
    return false;
  }

  KeyValue& etcd_;
  std::vector<std::string> keys_;  // the job's, then the guards
  std::vector<Read> reads_;
  Outcome seen_;
};

}  // namespace

Result<pb::Job> rewrite_job(KeyValue& etcd, const std::string& id, const std::vector<std::string>& guard_keys,
                            const std::function<void(Draft&)>& edit) {
  return capture([&] { return Rewrite(etcd, id, guard_keys).run(edit); });
}

std::vector<Transaction> transactions_to_enter(std::vector<pb::Job> jobs) {
  std::vector<Transaction> all;
  for (Bytes size = 0; pb::Job & job : jobs) {
    require(has_ended(job.state()), "only ended jobs need no place in the queue");
    if (job.timing().ended_at_s() == 0) job.mutable_timing()->set_ended_at_s(this_runtime().cluster_time_s());
    const std::string key = kJobs.key(job.id());
    Transaction own;
    keep_lists_in_step(std::nullopt, job, own);
    pb::JobRecord record;
    *record.mutable_job() = std::move(job);
    record.set_version(1);
    own.puts.push_back({key, encode(record)});

    size += std::ssize(own.puts.back().value);
    // Jobs that share a matrix write the same keys, which one transaction cannot.
    const auto is_written = [&](const Transaction::Put& put) {
      return std::ranges::count(all.back().puts, put.key, &Transaction::Put::key) > 0;
    };
    if (all.empty() || size > kMostBytes || std::ranges::any_of(own.puts, is_written) ||
        all.back().puts.size() + all.back().erasures.size() > kMostOperations) {
      all.emplace_back();
      size = std::ssize(own.puts.back().value);
    }
    all.back().conditions.push_back({key, 0});
    std::ranges::move(own.puts, std::back_inserter(all.back().puts));
    std::ranges::move(own.erasures, std::back_inserter(all.back().erasures));
  }
  return all;
}

}  // namespace farsolve::control
