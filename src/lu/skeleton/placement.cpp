#include "lu/skeleton/placement.hpp"

#include <map>

namespace farsolve::lu::skeleton {
namespace {

constexpr Index kHosts = 4;
// With more, the second runs take longer than the pauses that they hide (journal/4041).
constexpr double kMostGroupsPerThreadForTwins = 4;
// A solve streams a shelf through one core, and each shelf costs its caller a message in each round.
constexpr Bytes kShelfBytes = 64 * kMiB;
constexpr Index kShelvesAtATime = 4, kMostShelves = 12;
constexpr double kShelfShare = 1.0 / 8;  // of a worker's memory

Index threads_of(std::span<const WorkerSlot> worker_slots) {
  Index threads = 0;
  for (const WorkerSlot& slot : worker_slots) threads += slot.threads;
  return threads;
}

Index takers_of(std::span<const WorkerSlot> worker_slots) {
  return std::ranges::count_if(worker_slots, [](const WorkerSlot& slot) { return slot.threads > 0; });
}

std::vector<WorkerId> takers_among(std::vector<WorkerId> workers, std::span<const WorkerSlot> worker_slots,
                                   Index most) {
  std::erase_if(workers, [&](WorkerId worker) { return worker_slots[worker].threads == 0; });
  workers.resize(std::min(std::ssize(workers), most));
  return workers;
}

// Those that have most of these groups.
std::vector<WorkerId> keepers_of(std::span<const Index> groups, const Holders& keepers) {
  std::map<WorkerId, Index> held;
  for (const Index group : groups) {
    for (const WorkerId keeper : keepers[group]) ++held[keeper];
  }
  std::vector<WorkerId> most;
  for (const auto& [worker, count] : held) {
    if (2 * count > std::ssize(groups)) most.push_back(worker);
  }
  return most;
}

// The takers of one site. It leaves out the `busy` while enough others remain.
std::vector<WorkerSlot> slots_at(SiteId site, std::span<const WorkerSlot> worker_slots,
                                 const std::vector<WorkerId>& busy, Index enough) {
  std::vector<WorkerSlot> slots(worker_slots.begin(), worker_slots.end());
  for (WorkerSlot& slot : slots) slot.threads = slot.site == site ? slot.threads : 0;
  for (const WorkerId worker : busy) {
    if (worker != low_rank::kNobody && takers_of(slots) > enough) slots[worker].threads = 0;
  }
  return slots;
}

}  // namespace

std::vector<Hosts> place_groups(std::span<const WorkerSlot> worker_slots, const Holders& keepers,
                                const Holders& near, bool twins, std::uint64_t lot) {
  const bool twice =
      twins && double(keepers.size()) <= kMostGroupsPerThreadForTwins * double(threads_of(worker_slots));
  Holders hosts = keepers;
  for (std::size_t group = 0; group < std::min(near.size(), hosts.size()); ++group) {
    if (hosts[group].empty()) hosts[group] = takers_among(near[group], worker_slots, kHosts);
  }
  hosts = deal(worker_slots, std::move(hosts), kHosts, lot);
  std::vector<Hosts> placed;
  for (std::size_t group = 0; group < hosts.size(); ++group) {
    const std::size_t ready = !keepers[group].empty() ? keepers[group].size() : twice ? 2 : 1;
    const auto middle = hosts[group].begin() + std::min(ready, hosts[group].size());
    placed.push_back({{hosts[group].begin(), middle}, {middle, hosts[group].end()}});
  }
  return placed;
}

std::vector<std::vector<Index>> shelves_of(const Plan& plan) {
  const Index wanted = round_up(ceil_div(plan.factor_bytes() + 1, kShelfBytes), kShelvesAtATime);
  std::vector<std::vector<Index>> shelves(std::min({wanted, kMostShelves, plan.groups()}));
  for (Index level = 0, dealt = 0; level < plan.levels(); ++level) {
    for (const std::vector<Index>& round : plan.rounds_of(level)) {
      for (const Index group : round)
        shelves[dealt++ % std::ssize(shelves)].push_back(plan.number_of({level, group}));
    }
  }
  return shelves;
}

void keep_rings_from_home(std::span<WorkerSlot> worker_slots, WorkerId coordinator, Index columns,
                          low_rank::TeamSize size) {
  const SiteId home = worker_slots[coordinator].site;
  std::map<SiteId, std::pair<Index, Index>> sites;  // the reserved, and all that take work
  for (const WorkerSlot& slot : worker_slots) {
    if (slot.site != home && slot.threads > 0)
      sites[slot.site].first += slot.reserved, ++sites[slot.site].second;
  }
  const Index ring = std::min(columns, size.ring);
  std::erase_if(sites, [&](const auto& site) { return site.second.second < ring; });
  if (std::ssize(sites) < size.replicas) return;
  while (std::ssize(sites) > size.replicas)
    sites.erase(std::ranges::min_element(sites, {}, [](const auto& site) { return site.second; }));
  for (WorkerSlot& slot : worker_slots)
    slot.reserved = sites.contains(slot.site) && (slot.reserved || sites.at(slot.site).first < ring);
}

void place_shelves(std::span<const WorkerSlot> worker_slots, const Plan& plan, const Holders& keepers,
                   Room room, low_rank::TeamSize size, WorkerId coordinator, low_rank::Team& team) {
  Holders kept;  // the slabs, and then the shelves
  for (const low_rank::Slab& slab : team.slabs) kept.push_back(slab.holders);
  for (const std::vector<Index>& groups : shelves_of(plan)) kept.push_back(keepers_of(groups, keepers));
  const Index slabs = std::ssize(team.slabs), shelves = std::ssize(kept) - slabs;
  team.shelves.assign(shelves, {});

  std::vector<WorkerId> busy{coordinator};
  for (const std::vector<WorkerId>& twins : std::span(team.holders).subspan(team.finished))
    busy.insert(busy.end(), twins.begin(), twins.end());
  std::vector<SiteId> sites{worker_slots[coordinator].site};
  for (const WorkerSlot& slot : worker_slots) {
    if (std::ranges::count(sites, slot.site) == 0) sites.push_back(slot.site);
  }
  for (const SiteId site : sites) {
    const auto takers = slots_at(site, worker_slots, {}, 0);
    const auto have_room = [&](Index copies) {
      return double(copies * (plan.factor_bytes() + room.root_bytes)) <=
             kShelfShare * double(room.memory) *
                 double(takers_of(slots_at(site, worker_slots, busy, copies * std::ssize(kept))));
    };
    const bool has_third = site == sites[0] && size.replicas > 1 &&
                           takers_of(takers) > size.replicas * std::ssize(kept) &&
                           have_room(size.replicas + 1);
    const Index copies = size.replicas + has_third;
    if (!have_room(copies)) continue;
    const auto slots = slots_at(site, worker_slots, busy, copies * std::ssize(kept));
    Holders here;
    for (const std::vector<WorkerId>& some : kept) here.push_back(takers_among(some, takers, copies));
    here = deal(slots, std::move(here), copies, size.lot);
    for (Index i = 0; i < std::ssize(here); ++i) {
      for (const WorkerId worker : here[i]) {
        if (i >= slabs)
          team.shelves[i - slabs].push_back(worker);
        else if (std::ranges::count(team.slabs[i].holders, worker) == 0)
          team.slabs[i].deputies.push_back(worker);
      }
    }
  }
  for (Index shelf = 0; shelf < shelves; ++shelf) {
    if (team.shelves[shelf].empty())
      team.shelves[shelf] = takers_among(kept[slabs + shelf], worker_slots, size.replicas);
  }
  team.shelves = deal(worker_slots, std::move(team.shelves), size.replicas, size.lot);
}

}  // namespace farsolve::lu::skeleton
