#include "job/group/rounding.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::job {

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

void keep_to_rounding(WorkerGroup& worker_group, pb::Attempt& attempt, Index planned) {
  const auto rounds_alike = [&](const wire::SurvivingState& surviving) {
    return surviving.rounding() == attempt.rounding() && (surviving.can_split() || !attempt.split_products());
  };
  if (4 * std::ranges::count_if(worker_group.surviving(), rounds_alike) < planned) {
    probe("solve.changed_rounding");
    attempt.set_rounding(commonest_rounding(worker_group));
    attempt.clear_split_products();
  }
  std::vector<std::string> barred;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    if (rounds_alike(worker_group.surviving()[worker])) continue;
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
