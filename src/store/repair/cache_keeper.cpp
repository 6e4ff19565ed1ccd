#include "store/repair/cache_keeper.hpp"

#include <algorithm>

namespace farsolve::store {
namespace {

// Both copies may be new, and few blocks fill the disks unevenly.
constexpr Index kSharesForCopies = 4;

}  // namespace

std::vector<BlockId> CacheKeeper::blocks_to_copy(const Inventory& found) const {
  const ClusterMap& cluster_map = *found.cluster_map;
  const std::vector<const Member*>& ring = cluster_map.ring();
  if (std::ranges::all_of(ring, [&](const Member* worker) { return worker->site == ring.front()->site; }))
    return {};
  std::vector<BlockId> homeless, fragile;
  Bytes block_size = kPageSize;
  for (const auto& [id, health] : found.block_health) {
    block_size = std::max(block_size, health.block_size());
    if (!health.is_readable() || health.has_its_copies(cluster_map, Purpose::copies)) continue;
    if (!health.has_home()) homeless.push_back(id);
    if (!health.has_home() || health.tolerance() < 1) fragile.push_back(id);
  }
  if (fragile.empty()) return {};

  std::vector<Member> takers;
  for (const Member* worker : ring) takers.push_back(*worker);
  const auto rooms = peers_.ask<pb::StoreRoom>(takers, pb::StoreAskRoom(), Peers::Wait::unless_silent);
  const auto would_stay = [&](const std::vector<BlockId>& blocks, LocalStore::Portion portion) {
    const auto share_of = [&](Index count) { return kSharesForCopies * count / std::ssize(ring); };
    Index count = share_of(std::ssize(blocks));
    // Evicted spares are not spread: they all go back to the worker that has evicted them.
    if (portion == LocalStore::Portion::spares)
      count = std::max(count, std::min<Index>(std::ssize(blocks), share_of(std::ssize(found.block_health))));
    const Bytes share = block_size * (1 + count);
    return std::ranges::all_of(takers, [&](const Member& worker) {
      return !rooms.contains(worker.name) ||
             rooms.at(worker.name).free() >= collector_.kept_free(portion, worker.disk_total) + share;
    });
  };
  if (would_stay(fragile, LocalStore::Portion::spares)) return fragile;
  return would_stay(homeless, LocalStore::Portion::everything) ? homeless : std::vector<BlockId>();
}

}  // namespace farsolve::store
