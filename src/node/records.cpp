#include "node/records.hpp"

#include <algorithm>
#include <set>

#include "core/buckets.hpp"
#include "core/probe.hpp"

namespace farsolve::node {
namespace {

constexpr std::string_view kKind = "record";
constexpr Index kWidth = 16;

// A record's index in its bucket: a later one overrules an earlier one.
Index stage_of(pb::JobState state) { return state == pb::DELETED ? 2 : control::has_ended(state) ? 1 : 0; }

// The same bytes whoever writes it, and whenever.
pb::Job record_of(pb::Job job) {
  if (job.state() == pb::RUNNING) {
    job.set_state(pb::QUEUED);
    job.clear_reason();
    job.clear_epoch();
    job.clear_coordinator();
    job.clear_progress();
    job.clear_attempts();
    job.clear_recoveries();
    job.clear_accuracy();
    pb::Timing timing;
    timing.set_created_at_s(job.timing().created_at_s());
    timing.set_acknowledged_at_s(job.timing().acknowledged_at_s());
    *job.mutable_timing() = timing;
    job.mutable_traffic()->clear_wan_rounds();
    job.mutable_traffic()->clear_solve_wan_bytes();
  }
  job.set_recorded_state(job.state());
  return job;
}

}  // namespace

Records::Records(Runtime& runtime, const Directory& directory, control::JobTable& table, store::Store& store,
                 UnfinishedJobs& unfinished)
    : directory_(directory), table_(table), store_(store), unfinished_(unfinished), scope_(runtime) {}

Status Records::secure(const pb::Job& job) {
  const pb::JobState state = job.state() == pb::RUNNING ? pb::QUEUED : job.state();
  if (job.recorded_state() == state) return {};
  unfinished_.announce(job);
  const std::string bytes = record_of(job).SerializeAsString();
  const auto receipt =
      store_.put({bucket_name(kKind, job.id()), stage_of(state), sha256(bytes)}, Buffer::copy_of(bytes));
  if (!receipt) {
    return error(Code::unavailable, "job {} cannot be put on record yet: {}", job.id(),
                 receipt.error().message);
  }
  // Nobody need wait for the note: without it, the record is only written once more.
  scope_.spawn([this, id = job.id(), state] {
    std::ignore = table_.update(id, [&](pb::Job& latest) -> Status {
      if (stage_of(latest.state()) == stage_of(state)) latest.set_recorded_state(state);
      return {};
    });
    if (state == pb::QUEUED) return;
    for (const auto kind : {"matrix", "rhs", "result"}) store_.reconsider(bucket_name(kind, id));
  });
  return {};
}

Status Records::secure_all() {
  const auto jobs = table_.list();
  if (!jobs) return jobs.error();
  return for_each_index(std::ssize(jobs.value()), kWidth, [&](Index i) { secure(jobs.value()[i]).value(); });
}

Result<pb::Job> Records::latest_record(const std::string& bucket) {
  return capture([&] {
    const std::vector<store::Holding> holdings = store_.census(bucket).value();
    // One that cannot be read was never finished, so no client has seen it.
    if (holdings.empty()) throw Failure(error(Code::not_found, "{} holds no whole record", bucket));
    const store::Holding& latest = holdings.back();
    const auto bytes = store_.get(latest.id, latest.holders);
    pb::Job job;
    if (bytes && job.ParseFromArray(bytes->data(), int(bytes->size()))) return job;
    throw Failure(error(Code::unavailable, "the record in {} cannot be read now", bucket));
  });
}

Result<std::vector<std::string>> Records::recover(Witnesses witnesses) {
  return capture([&] {
    std::set<std::string> sites;
    for (const Member& worker : directory_.workers()) {
      if (worker.live) sites.insert(worker.site);
    }
    // Whatever is not restored now will be collected.
    if (witnesses == Witnesses::most_sites && 2 * sites.size() <= directory_.sites().size()) {
      throw Failure(error(Code::invalid,
                          "workers of only {} of {} sites have joined, so jobs could be missed; wait for "
                          "the others, or use --force if there are none",
                          sites.size(), directory_.sites().size()));
    }
    std::vector<std::string> buckets = store_.buckets(bucket_name(kKind, "")).value();
    std::vector<pb::Job> jobs;
    for_each_index(std::ssize(buckets), kWidth, [&](Index i) {
      auto job = latest_record(buckets[i]);
      if (job || job.error().code != Code::not_found) jobs.push_back(std::move(job).value());
    }).value();

    std::ranges::sort(
        jobs, {}, [](const pb::Job& job) { return std::pair(job.timing().acknowledged_at_s(), job.id()); });
    std::vector<std::string> ids;
    for (const pb::Job& job : jobs) ids.push_back(table_.restore(job)->id());
    table_.finish_recovery().value();
    probe("node.recovered_from_records");
    return ids;
  });
}

}  // namespace farsolve::node
