#include "control/jobs/job_record.hpp"

#include <algorithm>
#include <charconv>
#include <map>

#include "control/etcd/keys.hpp"
#include "control/etcd/pins_key.hpp"
#include "control/jobs/binding.hpp"
#include "control/jobs/job_table.hpp"
#include "control/jobs/lifecycle.hpp"
#include "control/jobs/matrix_use.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "control/matrices/model_entries.hpp"
#include "core/api/job_id.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr int kMarksKept = 32;
constexpr int kMaxRounds = 64;
// A transaction holds 128 operations and 1.5 MiB.
constexpr std::size_t kMostOperations = 100;
constexpr Bytes kMostBytes = 512 * kKiB;

// Nothing can take the id over any more, and the record of a cancellation must fit a page.
void forget_rivals(pb::Job& job) {
  job.clear_other_readers();
  if (job.uploads_size() < 2) return;
  for (pb::Upload& upload : *job.mutable_uploads())
    upload.clear_label(), upload.clear_group(), upload.clear_origin();
}

pb::Job outline_of(const pb::Job& job) {
  pb::Job outline;
  outline.set_n(job.n());
  outline.set_rhs_count(job.rhs_count());
  outline.set_dtype(job.dtype());
  outline.set_epoch(job.epoch());
  outline.set_has_scales(job.has_scales());
  outline.set_matrix_of(job.matrix_of());
  if (job.attempts().empty() || (job.state() == pb::RUNNING && job.attempts().rbegin()->reused_factors()))
    *outline.mutable_affinity() = job.affinity();
  else
    *outline.mutable_affinity()->mutable_team() = job.affinity().team();
  if (!job.attempts().empty() && job.attempts().rbegin()->method() == pb::LOW_RANK)
    outline.add_attempts()->set_precision(job.attempts().rbegin()->precision());
  outline.set_crowded_out(job.crowded_out());
  outline.mutable_matrix()->set_bucket(name_of_entries(job.matrix()));
  outline.mutable_matrix()->set_dtype(job.matrix().dtype());
  if (job.matrix().has_patched())
    outline.mutable_matrix()->mutable_patched()->set_identity(job.matrix().patched().identity());
  if (job.matrix().has_coding()) outline.mutable_matrix()->mutable_coding();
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
  outline.mutable_progress()->clear_saved_replies();
  return outline;
}

// Where an unfinished job is listed, and as what.
std::optional<Transaction::Put> listing_of(const std::optional<pb::Job>& job) {
  if (!job || has_ended(job->state())) return std::nullopt;
  pb::JobSummary summary;
  summary.set_user(job->user());
  summary.set_state(job->state());
  summary.set_paused(is_paused(*job));
  *summary.mutable_claim() = listed_claim(*job);
  if (job->state() != pb::UPLOADING) *summary.mutable_outline() = outline_of(*job);
  for (const pb::Upload& upload : job->uploads()) {
    if (job->state() == pb::UPLOADING && summary.claim().matrix_size() > 0 && !upload.team().empty())
      *summary.mutable_outline()->mutable_affinity()->mutable_team() = upload.team();
  }
  const Folder& folder = job->state() == pb::UPLOADING ? kUploads : kQueue;
  return Transaction::Put{folder.key(job->id()), encode(summary)};
}

// A job that has ended is in no queue, and yet the parity of a pin or a patch is still to take its room.
std::string owed_parity_of(const pb::Job& job) {
  if (!has_ended(job.state()) || durability_to_be_saved(job) != pb::PARITY || !holds_room(job.claim()) ||
      job.takes_parts_again())
    return "";
  pb::JobSummary summary;
  summary.mutable_claim()->set_shared_bucket(job.matrix().bucket());
  summary.mutable_claim()->set_shared_size(job.claim().matrix_size() + job.claim().shared_size());
  summary.mutable_claim()->set_shared_coded_size(job.matrix().coding().stored_bytes());
  summary.mutable_outline()->mutable_timing()->set_ended_at_s(job.timing().ended_at_s());
  return encode(summary);
}

Transaction::Put end_of_run(const pb::Job& job) {
  pb::JobSummary summary;
  summary.set_user(job.user());
  summary.set_state(job.state());
  summary.mutable_outline()->mutable_matrix()->set_bucket(name_of_entries(job.matrix()));
  *summary.mutable_outline()->mutable_allocation() = job.allocation();
  summary.mutable_outline()->set_reserved_for(job.reserved_for());
  return {kEnded.key(std::to_string(job.epoch())), encode(summary)};
}

void keep_lists_in_step(const std::optional<pb::Job>& before, const pb::Job& after, Transaction& transaction,
                        bool has_seen_matrix = true) {
  if (has_ended(after.state())) {
    std::erase_if(transaction.puts,
                  [&](const auto& put) { return put.key.starts_with(log_prefix(after.id())); });
    transaction.erasures = {KeyRange::under(log_prefix(after.id()))};
    if (before && before->state() == pb::RUNNING) transaction.puts.push_back(end_of_run(after));
  }
  const bool awaited = before && awaits_acknowledgement(*before);
  if (before && before->state() == pb::UPLOADING && awaits_acknowledgement(after)) {
    transaction.puts.push_back({binding_key(after.id()), to_hex(after.input_digest())});
    if (!after.input_in_any_form().empty())
      transaction.puts.push_back(
          {any_form_key(after.id()), to_hex(after.input_in_any_form() + after.input_digest())});
  }
  if (awaited && after.state() == pb::UPLOADING) {
    transaction.erasures.push_back(KeyRange::under(log_prefix(after.id())));
    transaction.puts.push_back(
        {binding_key(after.id()), to_hex(before->input_digest())});  // stored jobs lack it
  }
  if (awaits_acknowledgement(after) && (!awaited || owed_parity_of(*before) != owed_parity_of(after)))
    transaction.puts.push_back({kProvisional.key(after.id()), owed_parity_of(after)});
  if (awaited > awaits_acknowledgement(after))
    transaction.erasures.push_back(KeyRange::only(kProvisional.key(after.id())));
  const bool lacked_record = before && needs_record(*before);
  if (lacked_record < needs_record(after)) transaction.puts.push_back({kUnrecorded.key(after.id()), ""});
  if (lacked_record > needs_record(after))
    transaction.erasures.push_back(KeyRange::only(kUnrecorded.key(after.id())));
  if (before && before->state() == pb::UPLOADING && holds_room(before->claim()) < holds_room(after.claim()) &&
      after.claim().matrix_size() > 0)
    transaction.puts.push_back({kServed.key(after.user()), ""});
  const auto was = listing_of(before);
  const auto is = listing_of(after);
  if (was && (!is || is->key != was->key)) transaction.erasures.push_back(KeyRange::only(was->key));
  if (is && (!was || was->value != is->value)) transaction.puts.push_back(*is);
  if (after.has_entries() && !(before && before->has_entries()))
    transaction.puts.push_back(put_of(after.entries()));
  keep_matrix_in_step(before, after, transaction, has_seen_matrix);
  keep_charge_in_step(before, after, transaction);
}

// A later put takes the place of an earlier one.
void merge(const Transaction& part, Transaction& whole) {
  for (const Transaction::Put& put : part.puts) {
    std::erase_if(whole.puts, [&](const Transaction::Put& earlier) { return earlier.key == put.key; });
    whole.puts.push_back(put);
  }
  for (const KeyRange& range : part.erasures) {
    if (std::ranges::count(whole.erasures, range) == 0) whole.erasures.push_back(range);
  }
}

class Rewrite {
 public:
  Rewrite(KeyValue& etcd, const std::vector<std::string>& guard_keys, const std::vector<JobEdit>& edits)
      : etcd_(etcd), guard_keys_(guard_keys), edits_(edits), outcomes_(edits.size()) {
    require(std::ssize(edits) <= kMostJobsInAWrite, "the jobs fit one transaction");
    for (const JobEdit& edit : edits) reads_.push_back({KeyRange::only(kJobs.key(edit.id))});
    for (const std::string& key : guard_keys) reads_.push_back({KeyRange::only(key)});
  }

  // It starts from a hint, which saves a round between sites: the write's conditions confirm it.
  std::vector<Result<pb::Job>> run() {
    const Status status = capture([&] {
      seen_ = etcd_.recall(reads_).value();
      for (int round = 0; !is_settled(); ++round) {
        if (round == kMaxRounds)
          throw Failure(error(Code::unavailable, "Too many others are changing the job. Try again."));
        try_once(/*confirmed=*/round > 0);
      }
    });
    std::vector<Result<pb::Job>> all;
    for (auto& outcome : outcomes_) all.push_back(outcome ? std::move(*outcome) : status.error());
    return all;
  }

 private:
  bool is_settled() const {
    return std::ranges::all_of(outcomes_, [](const auto& outcome) { return outcome.has_value(); });
  }

  // A refusal, or an edit that changes nothing, counts only if what it saw was `confirmed`.
  void try_once(bool confirmed) {
    Transaction transaction{.reads = reads_};
    std::map<std::size_t, pb::JobRecord> written;
    for (std::size_t i = 0; i < edits_.size(); ++i) {
      if (outcomes_[i]) continue;
      auto job = capture([&] {
        const auto record = decode<pb::JobRecord>(seen_.single(i));
        const Draft draft = draft_from(record, edits_[i], transaction);
        if (!draft.overrules && record.job().input_digest().empty() && !draft.job->input_digest().empty())
          hold_to_binding(*draft.job, transaction);
        if (!record.has_job() || !same(record.job(), *draft.job) || !draft.also.puts.empty())
          written.emplace(i, add(record, seen_.single(i).modified, draft, transaction));
        return *draft.job;
      });
      if (confirmed && !written.contains(i)) outcomes_[i] = std::move(job);
    }
    if (is_settled()) return;
    for (std::size_t i = 0; i < guard_keys_.size() && !written.empty(); ++i)
      transaction.conditions.push_back({guard_keys_[i], seen_.single(edits_.size() + i).modified});
    seen_ = etcd_.commit(transaction).value();
    for (const auto& [i, record] : written) outcomes_[i] = seen_.held ? record.job() : fate_of(i, record);
  }

  // Nearly every id has none, so it is read only along with the first try.
  void hold_to_binding(const pb::Job& job, Transaction& transaction) {
    const auto read = [&](const std::string& name) {
      const KeyRange key = KeyRange::only(name);
      const std::size_t place = std::ranges::find(reads_, key, &Read::range) - reads_.begin();
      if (place == reads_.size()) reads_.push_back({key}), transaction.reads.push_back({key});
      return place < seen_.reads.size() ? seen_.single(place) : Entry();
    };
    const Entry binding = read(binding_key(job.id())), any_form = read(any_form_key(job.id()));
    const bool is_same = binding.value == to_hex(job.input_digest()) ||
                         any_form.value == to_hex(job.input_in_any_form()) + binding.value;
    if (binding.modified != 0 && !is_same) {
      probe("control.id_stayed_bound");
      throw Failure(error(Code::conflict,
                          "the id {} is taken: different data was committed under it, and lost before its "
                          "acknowledgement; submit that again, or choose another id",
                          job.id()));
    }
    transaction.conditions.push_back({binding_key(job.id()), binding.modified});
  }

  Draft draft_from(const pb::JobRecord& record, const JobEdit& edit, const Transaction& so_far) const {
    Draft draft;
    if (record.has_job()) draft.job = record.job();
    for (std::size_t i = 0; i < guard_keys_.size(); ++i) {
      draft.guards.push_back(seen_.single(edits_.size() + i));
      const auto put = std::ranges::find(so_far.puts, guard_keys_[i], &Transaction::Put::key);
      if (put != so_far.puts.end()) draft.guards.back().value = put->value;
    }
    edit.edit(draft);
    require(draft.job.has_value(), "an edit leaves a job");
    if (record.has_job() && same(record.job(), *draft.job)) return draft;
    if (record.has_job() && record.job().state() == pb::UPLOADING && draft.job->state() != pb::UPLOADING)
      forget_rivals(*draft.job);
    if (record.has_job() && !draft.overrules) check_change(record.job(), *draft.job).value();
    if (has_ended(draft.job->state()) && draft.job->timing().ended_at_s() == 0) {
      draft.job->mutable_timing()->set_ended_at_s(this_runtime().cluster_time_s());
    }
    validate(draft.job->id() == edit.id, "a job is listed under its id");
    return draft;
  }

  // Returns the record that the transaction now writes.
  static pb::JobRecord add(pb::JobRecord record, Revision modified, const Draft& draft,
                           Transaction& transaction) {
    Transaction own = draft.also;
    keep_lists_in_step(record.has_job() ? std::optional(record.job()) : std::nullopt, *draft.job, own,
                       draft.has_seen_matrix);
    if (pins_matrix(*draft.job) > pins_matrix(record.job())) own.puts.push_back({kPinsKey, ""});
    *record.mutable_job() = *draft.job;
    record.set_version(record.version() + 1);
    record.add_marks(this_runtime().random());
    if (record.marks_size() > kMarksKept) record.mutable_marks()->erase(record.marks().begin());
    const std::string key = kJobs.key(draft.job->id());
    own.puts.push_back({key, encode(record)});
    merge(own, transaction);
    transaction.conditions.push_back({key, modified});
    return record;
  }

  // A transaction whose conditions fail may have been applied earlier. Nothing if it was not.
  std::optional<Result<pb::Job>> fate_of(std::size_t i, const pb::JobRecord& written) const {
    const auto latest = decode<pb::JobRecord>(seen_.single(i));
    if (std::ranges::count(latest.marks(), *written.marks().rbegin()) > 0) {
      probe("control.found_own_write");
      return written.job();
    }
    if (latest.version() - written.version() < kMarksKept) return std::nullopt;
    return error(Code::unavailable, "It is not known whether the job was changed. Try again.");
  }

  KeyValue& etcd_;
  const std::vector<std::string>& guard_keys_;
  const std::vector<JobEdit>& edits_;
  std::vector<std::optional<Result<pb::Job>>> outcomes_;
  std::vector<Read> reads_;  // the jobs, then the guards
  Outcome seen_;
};

}  // namespace

Epoch epoch_in(const Entry& counter) {
  const std::string_view text = counter.value;
  Epoch epoch = text.empty() ? 0 : -1;
  const bool whole = std::from_chars(text.begin(), text.end(), epoch).ptr == text.end();
  validate(whole && is_below(epoch, kLargestNumber), "the highest epoch is a number");
  return epoch;
}

std::string former_inputs_prefix(const std::string& id) { return "unbound/" + to_hex(id) + "/"; }

Error no_such_job(const std::string& id) { return error(Code::not_found, "There is no job {}.", id); }

pb::Job& existing(Draft& draft, const std::string& id) {
  if (!draft.job) throw Failure(no_such_job(id));
  return *draft.job;
}

Result<pb::Job> rewrite_job(KeyValue& etcd, const std::string& id, const std::vector<std::string>& guard_keys,
                            const std::function<void(Draft&)>& edit) {
  return std::move(rewrite_jobs(etcd, guard_keys, {{id, edit}}).front());
}

std::vector<Result<pb::Job>> rewrite_jobs(KeyValue& etcd, const std::vector<std::string>& guard_keys,
                                          const std::vector<JobEdit>& edits) {
  return Rewrite(etcd, guard_keys, edits).run();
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
