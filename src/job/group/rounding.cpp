#include "job/group/rounding.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::job {

std::uint64_t commonest_rounding(const Crew& crew) {
  const std::vector<lu::Seat> seats = crew.seats();
  std::map<std::uint64_t, Index> threads;
  for (WorkerId worker = 0; worker < crew.size(); ++worker)
    threads[crew.remains()[worker].rounding()] += seats[worker].threads;
  return std::ranges::max_element(threads, {}, [](const auto& entry) { return entry.second; })->first;
}

bool should_split_products(const Crew& crew) {
  const std::vector<lu::Seat> seats = crew.seats();
  Index votes = 0;
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    const wire::Remains& remains = crew.remains()[worker];
    if (seats[worker].threads > 0 && !remains.can_split()) return false;
    votes += remains.gains_from_splitting() ? seats[worker].threads : -seats[worker].threads;
  }
  return votes > 0;
}

void keep_to_rounding(Crew& crew, pb::Attempt& attempt, Index planned) {
  const auto rounds_alike = [&](const wire::Remains& remains) {
    return remains.rounding() == attempt.rounding() && (remains.can_split() || !attempt.split_products());
  };
  if (4 * std::ranges::count_if(crew.remains(), rounds_alike) < planned) {
    probe("solve.changed_rounding");
    attempt.set_rounding(commonest_rounding(crew));
    attempt.clear_split_products();
  }
  std::vector<std::string> barred;
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    if (rounds_alike(crew.remains()[worker])) continue;
    crew.bar(worker);
    barred.push_back(crew.members()[worker].name);
  }
  if (barred.empty()) return;
  probe("solve.barred_for_rounding");
  spdlog::warn(
      "{} workers get no tiles, {} among them: their kernels do not round as the attempt's do. Compare "
      "their log lines \"Products use\"",
      barred.size(), barred.front());
}

}  // namespace farsolve::job
