#include "lu/holders.hpp"

#include <algorithm>
#include <tuple>

namespace farsolve::lu {

Holders deal(std::span<const WorkerSlot> worker_slots, Holders holders, Index copies, std::uint64_t lot) {
  std::vector<WorkerId> takers;
  SiteId sites = 1;
  for (WorkerId worker = 0; worker < std::ssize(worker_slots); ++worker) {
    if (worker_slots[worker].threads > 0) takers.push_back(worker);
    sites = std::max(sites, worker_slots[worker].site + 1);
  }
  if (takers.empty()) return holders;
  std::ranges::rotate(takers, takers.begin() + lot % takers.size());
  const SiteId first_site = worker_slots[takers[0]].site;
  std::vector<Index> in_all(worker_slots.size());
  for (Index rank = 0; rank < copies; ++rank) {
    std::vector<Index> in_rank(worker_slots.size());
    for (const std::vector<WorkerId>& some : holders) {
      if (rank < std::ssize(some)) ++in_rank[some[rank]], ++in_all[some[rank]];
    }
    for (std::vector<WorkerId>& some : holders) {
      if (std::ssize(some) != rank) continue;
      const auto cost = [&](WorkerId worker) {
        const WorkerSlot& slot = worker_slots[worker];
        const bool beside_last = rank > 0 && slot.site == worker_slots[some.back()].site;
        return std::tuple(std::ranges::count(some, worker), beside_last, in_rank[worker] / slot.threads,
                          in_all[worker] / slot.threads,
                          (slot.site + sites * copies - first_site - rank) % sites, in_all[worker]);
      };
      const WorkerId best = std::ranges::min(takers, {}, cost);
      if (std::ranges::count(some, best) > 0) continue;
      some.push_back(best);
      ++in_rank[best], ++in_all[best];
    }
  }
  return holders;
}

bool each_has_one_left(const Holders& holders, const std::set<WorkerId>& lost) {
  return std::ranges::none_of(holders, [&](const std::vector<WorkerId>& some) {
    return std::ranges::all_of(some, [&](WorkerId worker) { return lost.contains(worker); });
  });
}

}  // namespace farsolve::lu
