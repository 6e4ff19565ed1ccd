#include "tests/simulation/auditors/loss_auditor.hpp"

#include <ranges>

#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "node/room/claims.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kLookInterval{0.1};
// From a read that fails to the write that follows from it.
constexpr Seconds kLongestDelay{30};
constexpr double kFastestClock = 1.1;

// Borrowed factors are another job's cache, and none of this job's work.
Index lost_checkpoints(const pb::Job& job) {
  return std::ranges::count_if(job.attempts(), [](const pb::Attempt& attempt) {
    return attempt.outcome() == "checkpoint_lost" && !attempt.has_borrowed();
  });
}

}  // namespace

void LossAuditor::on_write(const Address& writer, const control::Entry& entry) {
  if (!entry.key.starts_with(control::kJobs.prefix)) return;
  const pb::Job job = control::decode<pb::JobRecord>(entry).job();
  if (std::exchange(etcd_rebuilds_, cluster_.etcd_rebuilds()) != cluster_.etcd_rebuilds()) jobs_.clear();
  Followed& followed = jobs_[job.id()];
  const pb::Job& before = followed.job;
  const Instant at = cluster_.world().now();
  if (before.has_provisional() && job.state() == pb::UPLOADING) check_unbinding(writer, followed);
  if (before.state() == pb::RUNNING && lost_checkpoints(job) > lost_checkpoints(before)) {
    // Any member of the team may have been the one that could not read it. A cut site alone is no excuse.
    const auto is_recent = [&](const auto& seen) { return at - seen.second < kLongestDelay; };
    expect(probe_counts().contains("fault.majority_away") && std::ranges::any_of(saw_no_majority_, is_recent),
           "{} gave up its checkpoint while most workers were there", job.id());
    probe("audit.checkpoint_was_out_of_reach");
  }
  if (job.takes_parts_again() && !before.takes_parts_again()) followed.asks_for_parts_since = at;
  followed.job = job;
}

void LossAuditor::check_unbinding(const Address& writer, const Followed& before) {
  const std::string& id = before.job.id();
  const Instant at = cluster_.world().now();
  expect(before.job.takes_parts_again() && kFastestClock * (at - before.asks_for_parts_since + Seconds(1)) >=
                                               node::lapse_after(scenario_.settings),
         "the id {} came free before its client had had its time to send the parts again", id);
  const Times& missed = missed_a_part_[id];
  expect(missed.contains(writer) && at - missed.at(writer) < kLongestDelay,
         "the id {} came free while {} could read all of its input", id, writer);
  probe("audit.unbound_input_was_out_of_reach");
}

void LossAuditor::watch() {
  if (!scenario_.low_rank && !scenario_.defers_parity) world::sleep_forever();
  for (;; sleep_for(kLookInterval)) {
    for (const world::Node* observer : cluster_.workers()) {
      if (!cluster_.process(*observer)) continue;
      const FaultBudget::Nodes sound = sound_workers_near(*observer);
      const bool no_majority = 2 * sound.size() <= cluster_.workers().size();
      if (no_majority) saw_no_majority_[observer->name()] = now();
      for (const auto& [id, followed] : jobs_) {
        if (followed.job.takes_parts_again() && (no_majority || lacks_a_part(followed.job, sound)))
          missed_a_part_[id][observer->name()] = now();
      }
    }
  }
}

// One that the observer has not heard of yet counts, since it should find out before it gives anything up.
FaultBudget::Nodes LossAuditor::sound_workers_near(const world::Node& observer) const {
  const std::vector<Member> listed = cluster_.process(observer)->members().workers();
  const world::Links& links = cluster_.world().links();
  FaultBudget::Nodes workers = cluster_.workers();
  std::erase_if(workers, [&](const world::Node* worker) {
    const std::string& name = worker->name();
    const auto member = std::ranges::find(listed, name, &Member::name);
    return !cluster_.process(*worker) || worker->paused() || fault_budget_.damaged().contains(name) ||
           (member != listed.end() && !member->live) || !links.reachable(observer.name(), name) ||
           !links.reachable(name, observer.name());
  });
  return workers;
}

bool LossAuditor::lacks_a_part(const pb::Job& job, const FaultBudget::Nodes& workers) const {
  const std::vector<Digest>& digests = scenario_.contents_of_parts(job);
  return std::ranges::any_of(std::views::iota(Index(0), std::ssize(digests)), [&](Index part) {
    return std::ranges::none_of(workers, [&](const world::Node* worker) {
      return cluster_.process(*worker)
          ->store()
          .whole_copy_of(job.matrix().bucket(), part, digests[part])
          .has_value();
    });
  });
}

}  // namespace farsolve::simulation
