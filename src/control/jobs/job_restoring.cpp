// Filling the job table of a new generation.
#include <algorithm>
#include <set>

#include "control/etcd/keys.hpp"
#include "control/jobs/job_table.hpp"
#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr Index kWritesAtOnce = 16;  // in a recovery
// A restored record may be older than its job's last epoch, so a new generation skips this many.
constexpr Epoch kEpochsPerGeneration = Epoch{1} << 24;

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
