#include "control/jobs/job_table.hpp"

#include <algorithm>
#include <cmath>

#include "control/etcd/keys.hpp"
#include "control/etcd/pages.hpp"
#include "control/jobs/job_record.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/quota.hpp"
#include "core/api/dtype.hpp"
#include "core/api/job_id.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr Index kJobsPerPage = 500;
// Longer than a write takes between distant sites.
constexpr Seconds kLull{0.5};
constexpr int kMostLulls = 20;

Result<pb::Job> job_in(const Result<Outcome>& seen, const std::string& id) {
  return capture([&] {
    if (seen->single(0).modified == 0) throw Failure(no_such_job(id));
    return decode<pb::JobRecord>(seen->single(0)).job();
  });
}

int finality(const pb::Job& job) {
  if (job.state() == pb::DELETED) return 4;
  if (has_ended(job.state())) return awaits_acknowledgement(job) ? 2 : 3;
  return job.state() == pb::UPLOADING || job.has_provisional() ? 0 : 1;
}

}  // namespace

bool continues(const pb::Job& later, const pb::Job& earlier) {
  if (later.input_digest() != earlier.input_digest() || finality(later) < finality(earlier)) return false;
  if (!has_ended(earlier.state()) || later.state() == pb::DELETED) return true;
  return later.state() == earlier.state() && later.result_sha256() == earlier.result_sha256();
}

bool is_small(const pb::Job& job) {
  return double(job.n()) * double(job.n()) * double(entry_bytes(job.matrix().dtype())) <= 32.0 * kMiB;
}

bool may_share_passes(const pb::Job& job) {
  constexpr Index kFewRhs = 24;
  return !job.matrix_of().empty() && !job.matrix().has_patched() && job.rhs_count() <= kFewRhs &&
         !job.has_scales() && !job.options().transpose() && job.options().panel_width() == 0;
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
    : etcd_(etcd),
      users_(std::move(users)),
      process_start_(process_start),
      new_epochs_(etcd, {kCoordinatorKey, kEpochKey}) {}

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

Result<pb::Job> JobTable::recall(const std::string& id) {
  return job_in(etcd_.recall({{KeyRange::only(kJobs.key(id))}}), id);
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

}  // namespace farsolve::control
