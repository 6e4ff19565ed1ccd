#include "job/coordinator/low_rank/plan.hpp"

#include <set>

namespace farsolve::job::low_rank {
namespace {

// For each byte of A, once it is compressed and packed: the factors, and the columns while they are updated.
constexpr double kFactorBytes = 1.3, kColumnBytes = 2.2;
// Of a worker's memory, for one slab and for its columns.
constexpr double kSlabShare = 1.0 / 6, kColumnShare = 1.0 / 3;

PanelDigest best_origin(const Crew& crew, const Checkpoint& checkpoint) {
  if (checkpoint.analysis()) return checkpoint.origin();
  std::map<PanelDigest, Index> holdings;
  for (const wire::Remains& remains : crew.remains()) {
    if (remains.has_low_rank()) holdings[remains.low_rank().origin()] += remains.low_rank().panels_size();
  }
  return holdings.empty()
             ? 0
             : std::ranges::max_element(holdings, {}, [](const auto& entry) { return entry.second; })->first;
}

Holdings holdings_of(const wire::LowRankRemains& remains, const History& history) {
  Holdings holdings;
  for (const wire::PanelReport& panel : remains.panels()) {
    if (panel.step() >= 0 && history.contains(id_of(panel))) holdings.panels.push_back(panel.step());
  }
  for (const wire::ColumnState& column : remains.columns()) {
    if (column.number() >= history.steps() && column.replica() >= 0 &&
        history.passes_through(column.step(), column.last_digest()))
      holdings.columns.push_back({column.number(), column.replica(), column.step(), column.last_digest()});
  }
  return holdings;
}

}  // namespace

Survivals find_survivals(const Crew& crew, const Checkpoint& checkpoint) {
  Survivals survivals{History(best_origin(crew, checkpoint)), {}, std::vector<Holdings>(crew.size())};
  std::map<PanelDigest, wire::PanelReport> reports;
  for (const wire::SavedPanel& saved : checkpoint.panels()) {
    demand(survivals.history.record(id_of(saved.report())), "a checkpoint is one history");
    reports[saved.report().digest()] = saved.report();
  }
  std::vector<PanelId> held;
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    const wire::Remains& remains = crew.remains()[worker];
    if (!remains.has_low_rank() || remains.low_rank().origin() != survivals.history.origin()) continue;
    survivals.with_analysis.push_back(worker);
    for (const Index strip : remains.low_rank().strips()) survivals.compressors[strip] = worker;
    for (const wire::GatheredRows& gathered : remains.low_rank().gathered()) {
      auto& best = survivals.gatherers[gathered.strip()];
      if (gathered.rows_size() >= best.second.rows_size()) best = {worker, gathered};
    }
    for (const wire::PanelReport& panel : remains.low_rank().panels()) {
      held.push_back(id_of(panel));
      reports.emplace(panel.digest(), panel);
    }
  }
  survivals.history.extend_by_longest(held);
  for (const PanelDigest digest : survivals.history.digests())
    survivals.reports.push_back(reports.at(digest));
  for (const WorkerId worker : survivals.with_analysis)
    survivals.holdings[worker] = holdings_of(crew.remains()[worker].low_rank(), survivals.history);
  return survivals;
}

void deal_strips(const Crew& crew, const Survivals& survivals, const Tiling& tiling,
                 wire::Compress& request) {
  const std::vector<lu::Seat> seats = crew.seats();
  std::vector<WorkerId> takers;
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    if (seats[worker].threads > 0) takers.push_back(worker);
  }
  std::vector<Index> dealt(crew.size());
  for (const auto& [strip, gatherer] : survivals.gatherers) ++dealt[gatherer.first];
  for (Index strip = 0; strip < tiling.blocks(); ++strip) {
    if (const auto held = survivals.compressors.find(strip); held != survivals.compressors.end()) {
      request.add_compressors(held->second);
      continue;
    }
    request.add_missing_strips(strip);
    if (const auto begun = survivals.gatherers.find(strip); begun != survivals.gatherers.end()) {
      const auto& [worker, gathered] = begun->second;
      demand(all_below(gathered.rows(), tiling.width(strip)), "a gathered row is in its strip");
      request.mutable_gathered()->resize(tiling.n());
      for (const Index row : gathered.rows()) (*request.mutable_gathered())[tiling.starts[strip] + row] = 1;
      request.add_compressors(worker);
      continue;
    }
    const WorkerId taker = std::ranges::min(takers, {}, [&](WorkerId worker) {
      return std::pair(double(dealt[worker] + 1) / double(seats[worker].threads), worker == crew.self());
    });
    request.add_compressors(taker);
    ++dealt[taker];
  }
}

std::vector<lu::Seat> seats_for_team(const Crew& crew, const pb::Job& job) {
  const auto& team = job.low_rank_berth().team();
  std::vector<lu::Seat> seats = crew.seats();
  for (WorkerId worker = 0; worker < crew.size(); ++worker)
    seats[worker].booked = team.empty() || std::ranges::count(team, crew.members()[worker].name) > 0;
  return seats;
}

TeamSize team_size(const Settings& settings, const Crew& crew, const pb::Attempt& attempt) {
  const auto memory = double(std::ranges::min(crew.members(), {}, &Member::memory).memory);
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

bool needs_strips(const Team& team, const Survivals& survivals) {
  for (Index column = team.finished; column < std::ssize(team.holders); ++column) {
    for (const WorkerId holder : team.holders[column]) {
      if (holder != kNobody &&
          std::ranges::count(survivals.holdings[holder].columns, column, &ColumnState::number) == 0)
        return true;
    }
  }
  return false;
}

// A step costs a column as much as it has blocks below the step's.
Loss loss_of(const Survivals& survivals, Index step, Index columns) {
  std::vector<Index> reached(columns);
  for (const Holdings& holdings : survivals.holdings) {
    for (const ColumnState& column : holdings.columns)
      reached[column.number] = std::max(reached[column.number], column.step + 1);
  }
  const auto work = [columns](Index steps) { return double(steps) * (double(columns) - double(steps) / 2); };
  double done = 0, lost = 0;
  Loss loss;
  for (Index column = 0; column < columns; ++column) {
    const double before = work(std::min(step, column + 1));
    done += before;
    if (column < survivals.history.steps()) continue;
    lost += std::max(0.0, before - work(reached[column]));
    loss.columns += reached[column] == 0;
  }
  loss.share = done > 0 ? lost / done : 0;
  return loss;
}

}  // namespace farsolve::job::low_rank
