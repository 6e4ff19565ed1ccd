#include "control/jobs/job_table.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <set>

#include "control/etcd/keys.hpp"
#include "control/etcd/pages.hpp"
#include "control/jobs/fair_queue.hpp"
#include "control/jobs/job_record.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "core/api/dtype.hpp"
#include "core/api/job_id.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr Index kJobsPerPage = 500;
constexpr Index kLogEntriesPerPage = 32;
constexpr Index kWritesAtOnce = 16;  // in a recovery
// A restored record may be older than its job's last epoch, so a new generation skips this many.
constexpr Epoch kEpochsPerGeneration = Epoch{1} << 24;
// Longer than a write takes between distant sites.
constexpr Seconds kLull{0.5};
constexpr int kMostLulls = 20;

Error no_such_job(const std::string& id) { return error(Code::not_found, "There is no job {}.", id); }

Result<pb::Job> job_in(const Result<Outcome>& seen, const std::string& id) {
  return capture([&] {
    if (seen->single(0).modified == 0) throw Failure(no_such_job(id));
    return decode<pb::JobRecord>(seen->single(0)).job();
  });
}

pb::Job& existing(Draft& draft, const std::string& id) {
  if (!draft.job) throw Failure(no_such_job(id));
  return *draft.job;
}

void fence(const std::optional<pb::Job>& job, const std::string& id, Epoch epoch) {
  if (job && job->state() == pb::RUNNING && job->epoch() == epoch) return;
  probe("control.fenced");
  throw Failure(error(Code::fenced, "Job {} is no longer running in epoch {}.", id, epoch));
}

void apply_in_epoch(Draft& draft, const std::string& id, Epoch epoch, const JobTable::Change& change) {
  fence(draft.job, id, epoch);
  const pb::Job before = *draft.job;
  if (change) change(*draft.job).value();
  note_progress(before, *draft.job);
  if (draft.job->epoch() != epoch)
    throw Failure(error(Code::invalid, "Only a new epoch changes a job's epoch."));
}

Epoch epoch_in(const Entry& counter) {
  const std::string_view text = counter.value;
  Epoch epoch = text.empty() ? 0 : -1;
  const bool whole = std::from_chars(text.begin(), text.end(), epoch).ptr == text.end();
  validate(whole && is_below(epoch, kLargestNumber), "the highest epoch is a number");
  return epoch;
}

void take_allocation(pb::Job& job, const Allocation& allocation) {
  job.set_first_epoch(job.epoch());
  job.mutable_allocation()->Assign(allocation.workers.begin(), allocation.workers.end());
  job.set_row_groups(allocation.row_groups);
  job.set_flops_per_element(allocation.flops_per_element);
  allocation.method ? job.set_reserved_for(*allocation.method) : job.clear_reserved_for();
  *job.mutable_low_rank_allocation() = allocation.low_rank;
  job.set_expected_dense_s(allocation.dense_time.count());
  // The ladder's dense rungs follow from their first.
  if (std::ranges::count(job.attempts(), pb::DENSE, &pb::Attempt::method) == 0)
    job.set_panel_width(allocation.panel_width);
}

// These three edit a draft whose guards are the coordinator's key and the epoch's.
void check_role(const Draft& draft, const std::string& worker) {
  if (draft.guards[0].value != worker)
    throw Failure(error(Code::fenced, "{} is no longer the coordinator.", worker));
}

void raise_epoch(Draft& draft, const Allocation& allocation) {
  pb::Job& job = *draft.job;
  if ((job.state() != pb::QUEUED && job.state() != pb::RUNNING) || is_paused(job))
    throw Failure(error(Code::fenced, "Job {} is neither queued nor running.", job.id()));
  if (waits_for_dense_allocation(job) && allocation.method != pb::DENSE)
    throw Failure(error(Code::fenced, "Job {} has gone back into the queue.", job.id()));
  job.set_epoch(std::max(epoch_in(draft.guards[1]), job.epoch()) + 1);
  draft.also.puts.push_back({kEpochKey, std::to_string(job.epoch())});
}

void set_running(KeyValue& etcd, Draft& draft, const std::string& coordinator, const Allocation& allocation) {
  pb::Job& job = *draft.job;
  if (job.state() == pb::QUEUED) {
    draft.also.puts.push_back({kServed.key(job.user()), ""});
    draft.also.erasures = outdated(etcd.peek({{kEnded.all()}}).value().reads[0]);
    take_allocation(job, allocation);
  }
  job.set_state(pb::RUNNING);
  job.set_coordinator(coordinator);
}

int finality(const pb::Job& job) {
  if (job.state() == pb::DELETED) return 4;
  if (has_ended(job.state())) return awaits_acknowledgement(job) ? 2 : 3;
  return job.state() == pb::UPLOADING || job.has_provisional() ? 0 : 1;
}

Epoch next_generations_epoch(Epoch epoch) {
  return (epoch / kEpochsPerGeneration + 1) * kEpochsPerGeneration;
}

// Where a generation starts to count. Neither the voters nor the records need know of an earlier generation's
// epochs, so the clock orders the generations, and chance keeps them apart if the clock is wrong. It stays
// below 2^53, which readers of JSON hold exactly.
Epoch unused_epoch_from(Epoch floor) {
  constexpr double kEpochsPerSecond = 0x1p21, kLatestTimeS = 4e9;
  const auto by_clock =
      Epoch(std::clamp(this_runtime().cluster_time_s(), 0.0, kLatestTimeS) * kEpochsPerSecond);
  const double spread = by_clock > floor ? 0x1p25 : 0x1p36;
  return std::max(by_clock, floor) + Epoch(this_runtime().random_fraction() * spread);
}

void raise_epoch_counter(KeyValue& etcd, const std::function<Epoch(Epoch)>& raised) {
  for (;;) {
    const Entry counter = etcd.commit({.reads = {{KeyRange::only(kEpochKey)}}}).value().single(0);
    const Transaction skip{.conditions = {{kEpochKey, counter.modified}},
                           .puts = {{kEpochKey, std::to_string(raised(epoch_in(counter)))}}};
    if (etcd.commit(skip).value().held) return;
  }
}

}  // namespace

bool continues(const pb::Job& later, const pb::Job& earlier) {
  if (later.input_digest() != earlier.input_digest() || finality(later) < finality(earlier)) return false;
  if (!has_ended(earlier.state()) || later.state() == pb::DELETED) return true;
  return later.state() == earlier.state() && later.result_sha256() == earlier.result_sha256();
}

bool awaits_more_room(const pb::Job& job) {
  constexpr double kLongestWaitS = 60;
  if (job.state() != pb::UPLOADING || job.claim().state() != pb::Claim::WAITING || !job.reason().empty())
    return false;
  const double since_s = job.claim().outgrown_at_s();
  return since_s != 0 && std::abs(this_runtime().cluster_time_s() - since_s) < kLongestWaitS;
}

JobTable::Change if_same_input(const pb::Job& job, JobTable::Change change) {
  return [input = job.input_digest(), change = std::move(change)](pb::Job& stored) -> Status {
    if (stored.input_digest() != input)
      return error(Code::fenced, "The id {} now names another system.", stored.id());
    return change(stored);
  };
}

JobTable::JobTable(KeyValue& etcd, Users users, Instant process_start)
    : etcd_(etcd), users_(std::move(users)), process_start_(process_start) {}

pb::User JobTable::owner(const std::string& id) const { return users_ ? users_(owner_of(id)) : pb::User(); }

Result<pb::Job> JobTable::create(const pb::Job& job) {
  if (job.id().empty() || (job.state() != pb::UPLOADING && job.state() != pb::QUEUED)) {
    return error(Code::invalid, "A new job has an id, and is uploading or queued.");
  }
  return rewrite_within_quota(etcd_, owner(job.id()), job.id(), {}, [&](Draft& draft) {
    if (draft.job) return;
    draft.job = job;
  });
}

Result<pb::Job> JobTable::get(const std::string& id) {
  return capture([&] {
    const auto seen = etcd_.commit({.reads = {{KeyRange::only(kJobs.key(id))}}}).value();
    if (seen.single(0).modified != 0) return decode<pb::JobRecord>(seen.single(0)).job();
    throw Failure(no_such_job(id));
  });
}

Result<pb::Job> JobTable::peek(const std::string& id) {
  return job_in(etcd_.peek({{KeyRange::only(kJobs.key(id))}}), id);
}

Result<pb::Job> JobTable::peek_without_quorum(const std::string& id) {
  return job_in(etcd_.peek_without_quorum({{KeyRange::only(kJobs.key(id))}}), id);
}

Result<Revision> JobTable::read_changes(Revision after, const std::function<void(JobChanges)>& take,
                                        Freshness freshness) {
  return capture([&] {
    Revision complete_to = std::numeric_limits<Revision>::max();
    for (KeyRange range = kJobs.all();;) {
      const std::vector<Read> reads{{range, kJobsPerPage, after}};
      const Outcome page =
          (freshness == Freshness::hint ? etcd_.peek(reads) : etcd_.commit({.reads = reads})).value();
      complete_to = std::min(complete_to, page.revision);
      JobChanges changes;
      for (const Entry& entry : page.reads[0]) {
        changes.jobs.push_back(decode<pb::JobRecord>(entry).job());
        changes.created += entry.created > after;
      }
      take(std::move(changes));
      if (std::ssize(page.reads[0]) < kJobsPerPage) return complete_to;
      range.begin = KeyRange::only(page.reads[0].back().key).end;
    }
  });
}

Result<std::vector<pb::Job>> JobTable::list() {
  return capture([&] {
    auto entries = read_in_pages(etcd_, kJobs.all(), kJobsPerPage);
    std::ranges::stable_sort(entries, {}, &Entry::created);
    std::vector<pb::Job> jobs;
    for (const Entry& entry : entries) {
      jobs.push_back(decode<pb::JobRecord>(entry).job());
      validate(jobs.back().id() == kJobs.name(entry), "a job is listed under its id");
    }
    return jobs;
  });
}

Result<std::vector<pb::Job>> JobTable::list_after(const std::string& after, Index limit,
                                                  const std::function<bool(const pb::Job&)>& wanted) {
  return capture([&] {
    std::vector<pb::Job> jobs;
    for (std::string last = kJobs.key(after);;) {
      const KeyRange rest{KeyRange::only(last).end, kJobs.all().end};
      const Outcome page = etcd_.commit({.reads = {{rest, kJobsPerPage}}}).value();
      for (const Entry& entry : page.reads[0]) {
        if (pb::Job job = decode<pb::JobRecord>(entry).job(); wanted(job)) jobs.push_back(std::move(job));
        if (std::ssize(jobs) == limit) return jobs;
      }
      if (std::ssize(page.reads[0]) < kJobsPerPage) return jobs;
      last = page.reads[0].back().key;
    }
  });
}

Result<pb::Job> JobTable::update(const std::string& id, const Change& change) {
  return rewrite_within_quota(etcd_, owner(id), id, {}, [&](Draft& draft) {
    pb::Job& job = existing(draft, id);
    const auto [old_state, old_epoch] = std::pair(job.state(), job.epoch());
    change(job).value();
    const bool advanced =
        job.state() != old_state && (job.state() == pb::RUNNING || job.state() == pb::SOLVED);
    if (advanced || job.epoch() != old_epoch) {
      throw Failure(error(Code::conflict, "Only the coordinator of job {} can run or solve it.", id));
    }
  });
}

Result<pb::Job> JobTable::update_after_a_lull(const std::string& id, const Change& change,
                                              const std::vector<Transaction::Put>& also) {
  Revision left_alone = 0;  // the record's, a lull ago
  for (int lulls = 0; lulls < kMostLulls; ++lulls, sleep_for(kLull)) {
    std::optional<Revision> too_recent;
    const auto job = rewrite_job(etcd_, id, {kJobs.key(id)}, [&](Draft& draft) {
      too_recent.reset();
      if (existing(draft, id).state() == pb::QUEUED && draft.guards[0].modified != left_alone) {
        too_recent = draft.guards[0].modified;
      } else {
        change(*draft.job).value();
        if (draft.job->state() != pb::DELETED) draft.also.puts = also;
      }
    });
    if (!job || !too_recent) return job;
    left_alone = *too_recent;
  }
  return error(Code::unavailable, "Too many others are changing the job. Try again.");
}

Result<pb::Job> JobTable::begin_epoch(const std::string& id, const std::string& coordinator,
                                      const Allocation& allocation) {
  if (!incarnation_) incarnation_.emplace().set_number(this_runtime().random());
  incarnation_->set_worker(coordinator);
  incarnation_->set_took_job_at_s(this_runtime().cluster_time_s());
  incarnation_->set_started_at_s(incarnation_->took_job_at_s() - Seconds(now() - process_start_).count());
  const auto begun = rewrite_job(etcd_, id, {kCoordinatorKey, kEpochKey}, [&](Draft& draft) {
    pb::Job& job = existing(draft, id);
    const bool is_delegate =
        job.state() == pb::RUNNING && job.run_by_delegate() && job.coordinator() == coordinator;
    if (!is_delegate) check_role(draft, coordinator);
    raise_epoch(draft, allocation);
    hand_to(job, *incarnation_);
    if (is_paused(job)) return;
    set_running(etcd_, draft, coordinator, allocation);
    job.set_run_by_delegate(draft.guards[0].value != coordinator);
  });
  if (!begun || !is_paused(begun.value())) return begun;
  probe("control.job_set_aside");
  return Error{Code::fenced, begun->reason()};
}

Result<pb::Job> JobTable::appoint(const std::string& id, const std::string& role_holder,
                                  const std::string& delegate, const Allocation& allocation) {
  return rewrite_job(etcd_, id, {kCoordinatorKey, kEpochKey}, [&](Draft& draft) {
    const pb::Job& job = existing(draft, id);
    // The holder of the role may be unable to run the model of a job that comes back to it.
    if (job.state() != pb::QUEUED && !(job.state() == pb::RUNNING && job.matrix().has_computed()))
      throw Failure(error(Code::fenced, "Job {} is not queued.", id));
    check_role(draft, role_holder);
    raise_epoch(draft, allocation);
    set_running(etcd_, draft, delegate, allocation);
    draft.job->set_run_by_delegate(true);
  });
}

Status JobTable::report_survival(const std::string& id) {
  if (!incarnation_) return {};
  const auto job = rewrite_job(etcd_, id, {}, [&](Draft& draft) {
    if (!has_ended(existing(draft, id).state())) note_survival(*draft.job, *incarnation_);
  });
  return job || job.error().code == Code::not_found ? Status() : job.error();
}

Result<pb::Job> JobTable::update_in_epoch(const std::string& id, Epoch epoch, const Change& change) {
  return rewrite_job(etcd_, id, {}, [&](Draft& draft) { apply_in_epoch(draft, id, epoch, change); });
}

Result<pb::Job> JobTable::write_log(const std::string& id, Epoch epoch, Index sequence,
                                    const std::string& entry, const Change& change) {
  require(sequence >= 0, "a log starts at entry 0");
  return rewrite_job(etcd_, id, {log_key(id, std::max<Index>(0, sequence - 1))}, [&](Draft& draft) {
    apply_in_epoch(draft, id, epoch, change);
    if (sequence > 0 && draft.guards[0].modified == 0)
      throw Failure(error(Code::fenced, "The voters have lost the end of the log of job {}.", id));
    draft.also.puts = {{log_key(id, sequence), entry}};
    draft.also.erasures = {{log_key(id, sequence + 1), KeyRange::under(log_prefix(id)).end}};
  });
}

Result<std::vector<std::string>> JobTable::read_log(const std::string& id, Epoch epoch) {
  return capture([&] {
    std::vector<std::string> log;
    for (Entry& entry : read_in_pages(etcd_, KeyRange::under(log_prefix(id)), kLogEntriesPerPage)) {
      log.push_back(std::move(entry.value));
    }
    // An epoch never comes back: if it holds now, no other has written between the pages.
    update_in_epoch(id, epoch, {}).value();
    return log;
  });
}

Result<std::vector<QueuePlace>> JobTable::queue(Freshness freshness) {
  return capture([&] {
    const std::vector<Read> reads{{kQueue.all()}, {kUploads.all()}, {kEnded.all()}};
    auto seen = (freshness == Freshness::hint ? etcd_.peek(reads) : etcd_.commit({.reads = reads})).value();
    return fair_order(std::move(seen.reads[0]), seen.reads[1], std::move(seen.reads[2]));
  });
}

Result<std::vector<pb::Job>> JobTable::paused() {
  return capture([&] {
    std::vector<pb::Job> jobs;
    const Outcome seen = etcd_.peek({{kQueue.all()}}).value();
    for (const Entry& entry : seen.reads[0]) {
      if (decode<pb::JobSummary>(entry).paused()) jobs.push_back(peek(kQueue.name(entry)).value());
    }
    std::erase_if(jobs, std::not_fn(is_paused));
    return jobs;
  });
}

Result<std::vector<std::string>> JobTable::provisional() {
  return capture([&] {
    const Outcome seen = etcd_.peek({{kProvisional.all()}}).value();
    std::vector<std::string> ids;
    for (const Entry& entry : seen.reads[0]) ids.push_back(kProvisional.name(entry));
    return ids;
  });
}

Status JobTable::touch(const std::string& id, Seconds leeway) {
  return capture([&] {
    const std::string key = kUploads.key(id);
    const std::vector<Read> reads{{KeyRange::only(key)}};
    const Instant began = now();
    std::erase_if(touches_, [&](const auto& touch) { return began - touch.second.seen_at >= leeway; });
    if (const auto known = touches_.find(id); known != touches_.end()) {
      const Revision earlier = known->second.revision;
      if (const Revision latest = etcd_.peek(reads).value().single(0).modified; latest > earlier)
        return void(touches_[id] = {latest, began});
    }
    const Entry listing = etcd_.commit({.reads = reads}).value().single(0);
    if (listing.modified == 0) return;
    // If the condition fails, somebody else has touched the upload or ended it, which is as good.
    const Transaction touch{
        .conditions = {{key, listing.modified}}, .puts = {{key, listing.value}}, .reads = reads};
    const Revision touched = etcd_.commit(touch).value().single(0).modified;
    touches_[id] = {touched, began};
  });
}

Result<std::vector<Upload>> JobTable::uploads(Freshness freshness) {
  return capture([&] {
    const std::vector<Read> reads{{kUploads.all()}};
    const Outcome seen =
        (freshness == Freshness::hint ? etcd_.peek(reads) : etcd_.commit({.reads = reads})).value();
    std::vector<Upload> uploads;
    for (const Entry& entry : seen.reads[0])
      uploads.push_back({kUploads.name(entry), entry.modified, decode<pb::JobSummary>(entry).claim()});
    return uploads;
  });
}

Result<DiskDemand> JobTable::disk_demand(Freshness freshness) {
  return capture([&] {
    const std::vector<Read> reads{{kUploads.all()}, {kQueue.all()}, {kServed.all()}};
    Outcome seen =
        (freshness == Freshness::hint ? etcd_.peek(reads) : etcd_.commit({.reads = reads})).value();
    DiskDemand disk_demand{.uploads = fair_uploads(std::move(seen.reads[0]), seen.reads[1], seen.reads[2])};
    for (const Entry& entry : seen.reads[1]) {
      const auto summary = decode<pb::JobSummary>(entry);
      // A provisional job that the disks cannot hold asks nothing of them.
      if (summary.claim().state() == pb::Claim::LAPSED) continue;
      disk_demand.acknowledged.push_back(summary.claim());
      const pb::Job& outline = summary.outline();
      const double size = std::pow(double(outline.n()), 2) * double(entry_bytes(outline.matrix().dtype()));
      disk_demand.matrix_sizes.push_back(Bytes(std::min(size, double(kLargestNumber))));
    }
    return disk_demand;
  });
}

Result<pb::Charge> JobTable::usage(const std::string& user) {
  return capture([&] { return usage_of(etcd_, user); });
}

Status JobTable::expire(const Upload& upload) {
  require(upload.touched > 0, "only a listed upload expires");
  // The acknowledgement erases the listing, so it and the expiry cannot both happen.
  const std::string listing = kUploads.key(upload.id);
  Transaction expiry{.conditions = {{listing, upload.touched}},
                     .erasures = {KeyRange::only(listing), KeyRange::only(kJobs.key(upload.id)),
                                  KeyRange::only(charge_key(upload.id))}};
  if (const auto matrix = parse_bucket_name(upload.claim.shared_bucket()))
    expiry.erasures.push_back(KeyRange::only(use_key(matrix->job_id, upload.id)));
  return capture([&] { etcd_.commit(expiry).value(); });
}

Result<pb::Job> JobTable::restore(const pb::Job& job) {
  return rewrite_job(etcd_, job.id(), {kEpochKey}, [&](Draft& draft) {
    if (draft.job && continues(*draft.job, job)) return;
    probe("control.job_restored");
    draft.overrules = true;
    if (draft.job) draft.also.erasures = {KeyRange::under(log_prefix(job.id()))};
    draft.job = job;
    if (job.state() == pb::RUNNING) {
      draft.job->set_state(pb::QUEUED);
      draft.job->clear_progress();  // its log went with the old etcd
      draft.job->clear_coordinator();
    }
    const Epoch floor = next_generations_epoch(job.epoch());
    if (floor > epoch_in(draft.guards[0]))
      draft.also.puts.push_back({kEpochKey, std::to_string(unused_epoch_from(floor))});
  });
}

Status JobTable::restore_all(std::vector<pb::Job> jobs) {
  return capture([&] {
    std::map<std::string, pb::Job> listed;
    for (std::vector<pb::Job> all = list().value(); pb::Job & job : all) listed[job.id()].Swap(&job);
    std::erase_if(jobs, [&](const pb::Job& job) {
      return listed.contains(job.id()) && continues(listed.at(job.id()), job);
    });
    if (jobs.empty()) return;
    // First, or every write would contend for it.
    const Epoch floor = next_generations_epoch(std::ranges::max_element(jobs, {}, &pb::Job::epoch)->epoch());
    raise_epoch_counter(etcd_, [&](Epoch epoch) { return epoch < floor ? unused_epoch_from(floor) : epoch; });

    std::vector<pb::Job> missing;
    std::ranges::copy_if(jobs, std::back_inserter(missing), [&](const pb::Job& job) {
      return has_ended(job.state()) && !listed.contains(job.id());
    });
    const std::vector<Transaction> writes = transactions_to_enter(std::move(missing));
    std::set<std::string> entered;  // keys
    for_each_index(std::ssize(writes), kWritesAtOnce, [&](Index i) {
      if (!etcd_.commit(writes[i]).value().held) return;
      probe("control.job_restored");
      for (const auto& condition : writes[i].conditions) entered.insert(condition.key);
    }).value();
    std::erase_if(jobs, [&](const pb::Job& job) { return entered.contains(kJobs.key(job.id())); });
    for_each_index(std::ssize(jobs), kWritesAtOnce, [&](Index i) {
      if (has_ended(jobs[i].state())) restore(jobs[i]).value();
    }).value();
    for (const pb::Job& job : jobs) {
      if (!has_ended(job.state())) restore(job).value();
    }
  });
}

Status JobTable::begin_generation(Index number) {
  return capture([&] {
    raise_epoch_counter(etcd_, [&](Epoch epoch) {
      return unused_epoch_from(next_generations_epoch(std::max(epoch, number * kEpochsPerGeneration)));
    });
  });
}

}  // namespace farsolve::control
