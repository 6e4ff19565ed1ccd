#include "job/coordinator/low_rank/plan.hpp"

#include <set>

namespace farsolve::job::low_rank {
namespace {

// For each byte of A, once it is compressed and packed: the factors, and the columns while they are updated.
constexpr double kFactorBytes = 1.3, kColumnBytes = 2.2;
// Of a worker's memory, for one slab and for its columns.
constexpr double kSlabShare = 1.0 / 6, kColumnShare = 1.0 / 3;

PanelDigest best_origin(const WorkerGroup& worker_group, const Checkpoint& checkpoint) {
  if (checkpoint.analysis()) return checkpoint.origin();
  std::map<PanelDigest, Index> holdings;
  for (const wire::SurvivingState& surviving : worker_group.surviving()) {
    if (surviving.has_low_rank())
      holdings[surviving.low_rank().origin()] += surviving.low_rank().panels_size();
  }
  return holdings.empty()
             ? 0
             : std::ranges::max_element(holdings, {}, [](const auto& entry) { return entry.second; })->first;
}

Holdings holdings_of(const wire::LowRankSurvivingState& surviving, const History& history) {
  Holdings holdings;
  for (const wire::PanelReport& panel : surviving.panels()) {
    if (panel.step() >= 0 && history.contains(id_of(panel))) holdings.panels.push_back(panel.step());
  }
  for (const wire::ColumnState& column : surviving.columns()) {
    if (column.number() >= history.steps() && column.replica() >= 0 &&
        history.passes_through(column.step(), column.last_digest()))
      holdings.columns.push_back({column.number(), column.replica(), column.step(), column.last_digest()});
  }
  return holdings;
}

}  // namespace

RecoveredState find_recovered_state(const WorkerGroup& worker_group, const Checkpoint& checkpoint) {
  RecoveredState recovered{
      History(best_origin(worker_group, checkpoint)), {}, std::vector<Holdings>(worker_group.size())};
  std::map<PanelDigest, wire::PanelReport> reports;
  for (const wire::SavedPanel& saved : checkpoint.panels()) {
    validate(recovered.history.record(id_of(saved.report())), "a checkpoint is one history");
    reports[saved.report().digest()] = saved.report();
  }
  std::vector<PanelId> held;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    const wire::SurvivingState& surviving = worker_group.surviving()[worker];
    if (!surviving.has_low_rank() || surviving.low_rank().origin() != recovered.history.origin()) continue;
    recovered.with_analysis.push_back(worker);
    for (const Index strip : surviving.low_rank().strips()) {
      std::vector<WorkerId>& holders = recovered.strip_holders[strip];
      const bool is_fine = std::ranges::count(surviving.low_rank().fine_strips(), strip) > 0;
      holders.insert(is_fine ? holders.begin() : holders.end(), worker);
    }
    for (const Index strip : surviving.low_rank().begun_strips()) recovered.gatherers[strip] = worker;
    for (const wire::PanelReport& panel : surviving.low_rank().panels()) {
      held.push_back(id_of(panel));
      reports.emplace(panel.digest(), panel);
    }
  }
  recovered.history.extend_by_longest(held);
  for (const PanelDigest digest : recovered.history.digests())
    recovered.reports.push_back(reports.at(digest));
  for (const WorkerId worker : recovered.with_analysis)
    recovered.holdings[worker] = holdings_of(worker_group.surviving()[worker].low_rank(), recovered.history);
  return recovered;
}

std::vector<lu::WorkerSlot> worker_slots_for_team(const WorkerGroup& worker_group, const pb::Job& job) {
  const auto& team = job.low_rank_allocation().team();
  std::vector<lu::WorkerSlot> worker_slots = worker_group.worker_slots();
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker)
    worker_slots[worker].reserved =
        team.empty() || std::ranges::count(team, worker_group.members()[worker].name) > 0;
  for (const WorkerId lost : worker_group.lost()) worker_slots[lost].threads = 0;
  return worker_slots;
}

TeamSize team_size(const Settings& settings, const WorkerGroup& worker_group, const pb::Attempt& attempt) {
  const auto memory = double(std::ranges::min(worker_group.members(), {}, &Member::memory).memory);
  const auto holders_for = [&](double bytes_per_byte, double share) {
    return Index(
        std::ceil(bytes_per_byte * double(attempt.compressed_bytes()) / (share * std::max(memory, 1.0))));
  };
  const Index ring = settings.ring_size > 0 ? settings.ring_size : kUsualRing;
  return {.replicas = attempt.single_holders() || settings.twins == 0 ? 1 : 2,
          .ring = std::max(ring, holders_for(kColumnBytes, kColumnShare)),
          .slabs = std::max(settings.least_slabs, holders_for(kFactorBytes, kSlabShare)),
          .lot = attempt.factors()};
}

bool needs_strips(const Team& team, const RecoveredState& recovered) {
  for (Index column = team.finished; column < std::ssize(team.holders); ++column) {
    for (const WorkerId holder : team.holders[column]) {
      if (holder != kNobody &&
          std::ranges::count(recovered.holdings[holder].columns, column, &ColumnState::number) == 0)
        return true;
    }
  }
  return false;
}

// A step costs a column as much as it has blocks below the step's.
Loss loss_of(const RecoveredState& recovered, Index step, Index columns) {
  std::vector<Index> reached(columns);
  for (const Holdings& holdings : recovered.holdings) {
    for (const ColumnState& column : holdings.columns)
      reached[column.number] = std::max(reached[column.number], column.step + 1);
  }
  const auto work = [columns](Index steps) { return double(steps) * (double(columns) - double(steps) / 2); };
  double done = 0, lost = 0;
  Loss loss;
  for (Index column = 0; column < columns; ++column) {
    const double before = work(std::min(step, column + 1));
    done += before;
    if (column < recovered.history.steps()) continue;
    lost += std::max(0.0, before - work(reached[column]));
    loss.columns += reached[column] == 0;
  }
  loss.share = done > 0 ? lost / done : 0;
  return loss;
}

}  // namespace farsolve::job::low_rank
