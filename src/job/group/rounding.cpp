#include "job/group/rounding.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "core/probe.hpp"
#include "job/protocol/wire.hpp"
#include "scheduler/exposure.hpp"

namespace farsolve::job {
namespace {

// Of the budget for lost work, what a change of rounding may throw away while there is a choice.
constexpr double kMostVoided = 0.5;

bool rounds_alike(const wire::SurvivingState& surviving, const pb::Attempt& attempt) {
  return surviving.rounding() == attempt.rounding() && (surviving.can_split() || !attempt.split_products());
}

// By the steps, since the count of arithmetic falls with every lost tile.
bool is_cheap_to_repeat(const pb::Job& job, const Settings& settings) {
  const pb::Progress& progress = job.progress();
  if (job.attempts().rbegin()->reused_factors()) return false;
  if (progress.flops_per_s() <= 0 || progress.steps() <= 0) return true;
  const double left = 1 - double(progress.step()) / double(progress.steps());
  const double flops = 2.0 / 3 * std::pow(double(job.n()), 3) * (1 - std::pow(left, 3));
  return flops / progress.flops_per_s() <= kMostVoided * settings.max_lost_work_s;
}

Bytes size_of_tiles(const pb::Job& job) { return job.n() * job.n() * scalar_bytes(*job.attempts().rbegin()); }

}  // namespace

std::uint64_t commonest_rounding(const WorkerGroup& worker_group) {
  const std::vector<lu::WorkerSlot> worker_slots = worker_group.worker_slots();
  std::map<std::uint64_t, Index> threads;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker)
    threads[worker_group.surviving()[worker].rounding()] += worker_slots[worker].threads;
  return std::ranges::max_element(threads, {}, [](const auto& entry) { return entry.second; })->first;
}

bool should_split_products(const WorkerGroup& worker_group) {
  const std::vector<lu::WorkerSlot> worker_slots = worker_group.worker_slots();
  Index votes = 0;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    const wire::SurvivingState& surviving = worker_group.surviving()[worker];
    if (worker_slots[worker].threads > 0 && !surviving.can_split()) return false;
    votes += surviving.gains_from_splitting() ? worker_slots[worker].threads : -worker_slots[worker].threads;
  }
  return votes > 0;
}

bool should_change_rounding(const WorkerGroup& worker_group, const pb::Job& job, const Settings& settings,
                            bool lacked_room) {
  const pb::Attempt& attempt = *job.attempts().rbegin();
  std::vector<Member> alike;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    if (rounds_alike(worker_group.surviving()[worker], attempt))
      alike.push_back(worker_group.members()[worker]);
  }
  const Index planned = job.allocation().empty() ? worker_group.size() : job.allocation_size();
  const Index others = std::ranges::count(worker_group.surviving(), commonest_rounding(worker_group),
                                          &wire::SurvivingState::rounding);
  if (4 * std::ssize(alike) >= planned || others <= std::ssize(alike)) return false;
  return attempt.method() != pb::DENSE || is_cheap_to_repeat(job, settings) || lacked_room ||
         !scheduler::can_hold_tiles(size_of_tiles(job), alike, &Member::disk_free);
}

void change_rounding(const WorkerGroup& worker_group, pb::Attempt& attempt) {
  probe("solve.changed_rounding");
  attempt.set_rounding(commonest_rounding(worker_group));
  attempt.clear_split_products();
  if (attempt.method() == pb::DENSE)
    attempt.set_rounding_changes(Index(std::uint64_t(attempt.rounding_changes()) + 1));
}

std::set<std::string> rounding_otherwise(const WorkerGroup& worker_group) {
  const std::uint64_t commonest = commonest_rounding(worker_group);
  std::set<std::string> names;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    if (worker_group.surviving()[worker].rounding() != commonest)
      names.insert(worker_group.members()[worker].name);
  }
  return names;
}

void keep_to_rounding(WorkerGroup& worker_group, const pb::Attempt& attempt) {
  std::vector<std::string> barred;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    if (rounds_alike(worker_group.surviving()[worker], attempt)) continue;
    worker_group.bar(worker);
    barred.push_back(worker_group.members()[worker].name);
  }
  if (barred.empty()) return;
  probe("solve.barred_for_rounding");
  spdlog::warn(
      "{} workers get no tiles, {} among them: their kernels do not round as the attempt's do. Compare "
      "their log lines \"Products use\"",
      barred.size(), barred.front());
}

}  // namespace farsolve::job
