#include "job/coordinator/low_rank/plan.hpp"

#include <set>

namespace farsolve::job::low_rank {
namespace {

// For each byte of A, once it is compressed and packed: the factors, and the columns while they are updated.
constexpr double kFactorBytes = 1.3, kColumnBytes = 2.2;
// Of a worker's memory, for one slab and for its columns.
constexpr double kSlabShare = 1.0 / 6, kColumnShare = 1.0 / 3;
// A root is factored in a second or two, in which its slabs must be filled. Each adds two hops to a solve.
constexpr Bytes kRootSlabBytes = 64 * kMiB;
constexpr Index kMostRootSlabs = 3;
constexpr Index kSitesForRoot = 3, kLongestRootRing = 64;
// Of the median. Reading is about half of compressing, so a quick worker makes a second strip sooner than one
// at this pace makes its first.
constexpr double kLaggingPace = 0.7;
constexpr Index kFewestToSpareSome = 24, kWorkersPerLaggard = 4;

// Its steps overlap, so it is as quick as its busiest holder. Each ring should fit into a site, beside the
// coordinator's.
Index ring_for_root(const WorkerGroup& worker_group) {
  std::map<lu::SiteId, Index> takers;
  for (const lu::WorkerSlot& slot : worker_group.worker_slots()) takers[slot.site] += slot.threads > 0;
  std::vector<Index> sizes(kSitesForRoot);
  for (const auto& [site, count] : takers) sizes.push_back(count);
  std::ranges::sort(sizes, std::greater{});
  return std::clamp(sizes[kSitesForRoot - 1], kUsualRing, kLongestRootRing);
}

using AnalysisId = std::pair<PanelDigest, AnalysisName>;

// The checkpoint's, or else the one with most panels. A worker that cannot name its own follows those that
// can.
AnalysisId best_analysis(const WorkerGroup& worker_group, const Checkpoint& checkpoint) {
  if (checkpoint.head().has_analysis())
    return {checkpoint.head().origin(), name_of_analysis(checkpoint.head().analysis())};
  if (const auto& early = checkpoint.early().analysis(); checkpoint.early().has_analysis())
    return {early.basis(), name_of_analysis(early.blob())};
  std::map<AnalysisId, Index> panels;
  for (const wire::SurvivingState& surviving : worker_group.surviving()) {
    const wire::LowRankSurvivingState& held = surviving.low_rank();
    if (surviving.has_low_rank()) panels[{held.origin(), held.analysis_name()}] += held.panels_size();
  }
  if (panels.empty()) return {};
  const auto best = std::ranges::max_element(panels, {}, [](const auto& entry) { return entry.second; });
  const auto named = panels.upper_bound({best->first.first, 0});
  const bool follows =
      best->first.second == 0 && named != panels.end() && named->first.first == best->first.first;
  return follows ? named->first : best->first;
}

// Those of the checkpoint, or else of the worker that got furthest.
std::vector<PanelDigest> best_links(const WorkerGroup& worker_group, const Checkpoint& checkpoint,
                                    const RecoveredState& recovered) {
  const auto& saved = checkpoint.head().link_digests();
  if (checkpoint.head().has_analysis()) return {saved.begin(), saved.end()};
  const auto progress_of = [&](const wire::SurvivingState& surviving) {
    const wire::LowRankSurvivingState& held = surviving.low_rank();
    return std::tuple(recovered.is_analysis_of(held), held.links_size(), held.panels_size());
  };
  const auto& best = std::ranges::max_element(worker_group.surviving(), {}, progress_of)->low_rank();
  if (!recovered.is_analysis_of(best)) return {};
  return {best.links().begin(), best.links().end()};
}

// A worker's results are of the links that it knows, so they count only if all of those do.
void note_rounds(WorkerId worker, const wire::LowRankSurvivingState& held, RecoveredState& recovered) {
  if (recovered.links.empty() ||
      std::ranges::mismatch(held.links(), recovered.links).in1 != held.links().end())
    return;
  if (held.links_size() == std::ssize(recovered.links)) recovered.with_links.push_back(worker);
  for (const Index number : held.outcomes()) recovered.outcomes[number].push_back(worker);
  for (const Index number : held.group_factors()) recovered.group_factors[number].push_back(worker);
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

RecoveredState find_recovered_state(const WorkerGroup& worker_group, const Checkpoint& checkpoint,
                                    const pb::Attempt& attempt) {
  RecoveredState recovered;
  std::tie(recovered.origin, recovered.analysis_name) = best_analysis(worker_group, checkpoint);
  recovered.holdings.resize(worker_group.size());
  if (attempt.skeleton_levels() > 0) recovered.links = best_links(worker_group, checkpoint, recovered);
  recovered.history = History(!recovered.links.empty()        ? recovered.links.back()
                              : attempt.skeleton_levels() > 0 ? 0
                                                              : recovered.origin);
  std::vector<WorkerId> in_ring;
  std::map<PanelDigest, wire::PanelReport> reports;
  for (const wire::SavedPanel& saved : checkpoint.panels()) {
    validate(recovered.history.record(id_of(saved.report())), "a checkpoint is one history");
    reports[saved.report().digest()] = saved.report();
  }
  std::vector<PanelId> held;
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    const wire::SurvivingState& surviving = worker_group.surviving()[worker];
    if (!recovered.is_analysis_of(surviving.low_rank())) continue;
    recovered.with_analysis.push_back(worker);
    for (const Index strip : surviving.low_rank().strips()) {
      std::vector<WorkerId>& holders = recovered.strip_holders[strip];
      const bool is_fine = std::ranges::count(surviving.low_rank().fine_strips(), strip) > 0;
      holders.insert(is_fine ? holders.begin() : holders.end(), worker);
    }
    for (const Index strip : surviving.low_rank().begun_strips()) recovered.gatherers[strip] = worker;
    note_rounds(worker, surviving.low_rank(), recovered);
    if (surviving.low_rank().ring_origin() != recovered.history.origin()) continue;
    in_ring.push_back(worker);
    for (const wire::PanelReport& panel : surviving.low_rank().panels()) {
      held.push_back(id_of(panel));
      reports.emplace(panel.digest(), panel);
    }
  }
  std::ranges::stable_partition(recovered.with_analysis, [&](WorkerId worker) {
    return worker_group.surviving()[worker].low_rank().analysis_name() != 0;
  });
  recovered.history.extend_by_longest(held);
  for (const PanelDigest digest : recovered.history.digests())
    recovered.reports.push_back(reports.at(digest));
  for (const WorkerId worker : in_ring)
    recovered.holdings[worker] = holdings_of(worker_group.surviving()[worker].low_rank(), recovered.history);
  return recovered;
}

std::vector<lu::WorkerSlot> worker_slots_for_team(const WorkerGroup& worker_group, const pb::Job& job) {
  const auto& team = job.low_rank_allocation().team();
  std::vector<lu::WorkerSlot> worker_slots = worker_group.worker_slots();
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker)
    worker_slots[worker].reserved =
        team.empty() || std::ranges::count(team, worker_group.members()[worker].name) > 0;
  return worker_slots;
}

std::vector<WorkerId> laggards(std::span<const double> paces) {
  std::vector<WorkerId> known;
  for (WorkerId worker = 0; worker < std::ssize(paces); ++worker) {
    if (paces[worker] > 0) known.push_back(worker);
  }
  if (std::ssize(known) < kFewestToSpareSome) return {};
  std::ranges::stable_sort(known, {}, [&](WorkerId worker) { return paces[worker]; });
  const double least = kLaggingPace * paces[known[known.size() / 2]];
  known.resize(known.size() / kWorkersPerLaggard);
  std::erase_if(known, [&](WorkerId worker) { return paces[worker] >= least; });
  return known;
}

TeamSize team_size(const Settings& settings, const WorkerGroup& worker_group, const pb::Attempt& attempt,
                   Bytes size) {
  const auto memory = double(std::ranges::min(worker_group.members(), {}, &Member::memory).memory);
  const auto holders_for = [&](double bytes_per_byte, double share) {
    return Index(std::ceil(bytes_per_byte * double(size) / (share * std::max(memory, 1.0))));
  };
  const Index ring = settings.ring_size > 0          ? settings.ring_size
                     : attempt.skeleton_levels() > 0 ? ring_for_root(worker_group)
                                                     : kUsualRing;
  const Index for_root =
      attempt.skeleton_levels() > 0 ? std::min(ceil_div(size, kRootSlabBytes), kMostRootSlabs) : 1;
  return {.replicas = attempt.single_holders() || settings.twins == 0 ? 1 : 2,
          .ring = std::max(ring, holders_for(kColumnBytes, kColumnShare)),
          .slabs = std::max({settings.least_slabs, for_root, holders_for(kFactorBytes, kSlabShare)}),
          .lot = attempt.factors()};
}

std::set<WorkerId> holders_of(const Team& team) {
  std::set<WorkerId> holders;
  for (const Slab& slab : team.slabs) holders.insert(slab.holders.begin(), slab.holders.end());
  for (const std::vector<WorkerId>& shelf : team.shelves)
    holders.insert(shelf.begin(), shelf.begin() + std::min(std::ssize(shelf), lu::skeleton::kEagerHolders));
  return holders;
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
