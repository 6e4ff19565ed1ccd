#include "store/repair/cache_keeper.hpp"

#include <algorithm>
#include <limits>

#include "core/probe.hpp"
#include "store/coding/plan.hpp"

namespace farsolve::store {
namespace {

// Both copies may be new, and few blocks fill the disks unevenly.
constexpr Index kSharesForCopies = 4;
// More than the eviction of a cache's spares gives back, so that it is not undone. Small fragments take
// pages.
constexpr Index kSharesForParity = 2;
constexpr Bytes kLeastRoomForParity = 16 * kMiB, kRoomBesideParity = 32 * kMiB;
constexpr Index kCopiesAtOnce = 8;
constexpr Seconds kTimeToCopyAway{5}, kCopyTimeout{60};

bool is_among(const std::vector<Member>& workers, const std::string& name) {
  return std::ranges::count(workers, name, &Member::name) > 0;
}

pb::StoreRepair request_to_keep(const Holding& block) {
  pb::StoreRepair request;
  *request.mutable_block() = to_message(block.id);
  request.set_keep_copy(true);
  request.mutable_holders()->Assign(block.holders.begin(), block.holders.end());
  return request;
}

bool has_enough_workers_for_parity(const ClusterMap& cluster_map) {
  return cluster_map.tolerance_for(Purpose::repair) >= cluster_map.wanted_tolerance();
}

// For so many bytes that have their copies.
Bytes room_for_parity(Bytes size, const ClusterMap& cluster_map) {
  const Bytes planned = planned_bytes_per_worker(size, cluster_map);
  const Bytes parity = planned - planned_bytes_per_worker(size, cluster_map, false);
  return std::min(kLeastRoomForParity + kSharesForParity * planned, kRoomBesideParity + parity);
}

}  // namespace

std::string describe_bucket(const std::string& bucket) {
  const auto name = parse_bucket_name(bucket);
  return name ? fmt::format("the {} of job {}", name->kind, name->job_id) : bucket;
}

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
    if (!health.has_home() || health.tolerance() < 1 || !health.has_fragments()) fragile.push_back(id);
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

std::vector<BlockId> CacheKeeper::blocks_for_parity(const std::string& bucket, const Inventory& found) const {
  const auto name = parse_bucket_name(bucket);
  if (!name || (name->kind != "matrix" && name->kind != "patch")) return {};
  const ClusterMap& cluster_map = *found.cluster_map;
  const Index absent = std::ssize(cluster_map.workers()) - std::ssize(found.answered);
  std::vector<BlockId> weak;
  for (const auto& [id, health] : found.block_health) {
    const bool is_safe = absent == 0 ? health.is_protected(cluster_map)
                                     : health.tolerance() + absent >= cluster_map.wanted_tolerance();
    if (health.is_readable() && !is_safe) weak.push_back(id);
  }
  if (weak.empty() || !has_enough_workers_for_parity(cluster_map) || room_to_spare() < room_to_repair(found))
    return {};
  return weak;
}

// That happens once, and so cannot fight the collectors.
bool CacheKeeper::has_room_for_parity(Bytes size, const std::string& bucket) const {
  const auto cluster_map = peers_.cluster_map();
  if (!has_enough_workers_for_parity(*cluster_map)) return false;
  const Bytes needed = room_for_parity(size, *cluster_map);
  return room_to_spare() >= needed || (!bucket.empty() && room_to_spare(bucket) >= needed);
}

Bytes CacheKeeper::room_to_repair(const Inventory& found) {
  const ClusterMap& cluster_map = *found.cluster_map;
  Bytes block_size = kPageSize, bare_size = 0;
  bool has_holes = false, is_stripped = false;
  for (const auto& [id, health] : found.block_health) {
    block_size = std::max(block_size, health.block_size());
    if (health.has_fragments()) {
      has_holes |= !health.is_protected(cluster_map);
    } else {
      bare_size += health.block_size() + kPageSize * cluster_map.width();
      is_stripped |= !health.has_its_copies(cluster_map, Purpose::copies);
    }
  }
  const Index blocks = std::ssize(found.block_health);
  const Bytes planned = planned_bytes_per_worker(block_size * blocks, cluster_map);
  const Bytes after_eviction = kLeastRoomForParity + kSharesForParity * planned;
  if (is_stripped) return after_eviction;
  // Parity that the collectors have left alone only gets back what a loss has taken: a disk's share at most.
  const Bytes for_holes = has_holes || bare_size == 0 ? planned + 2 * block_size + 2 * blocks * kPageSize : 0;
  return std::min(after_eviction, for_holes + (bare_size > 0 ? room_for_parity(bare_size, cluster_map) : 0));
}

Bytes CacheKeeper::room_to_spare(const std::string& without_parity_of) const {
  const auto cluster_map = peers_.cluster_map();
  std::vector<Member> takers;
  for (const Member* worker : cluster_map->ring()) takers.push_back(*worker);
  pb::StoreAskRoom request;
  if (!without_parity_of.empty()) request.add_buckets(without_parity_of);
  const auto rooms = peers_.ask<pb::StoreRoom>(takers, request, Peers::Wait::unless_silent);
  std::map<std::string, Bytes> in_fragments;
  if (!without_parity_of.empty()) {
    const Inventory found = take_inventory(peers_, without_parity_of, {});
    for (const auto& [name, room] : rooms)
      in_fragments[name] = found.answered.contains(name) ? room.stored() : 0;
    for (const auto& [id, health] : found.block_health) {
      for (const std::string& holder : health.holders()) in_fragments[holder] -= health.block_size();
    }
  }
  Bytes least = std::numeric_limits<Bytes>::max();
  for (const Member& worker : takers) {
    const Bytes free = rooms.contains(worker.name) ? rooms.at(worker.name).free() : worker.disk_free;
    least = std::min(least, free + std::max<Bytes>(0, in_fragments[worker.name]) -
                                collector_.kept_free(Portion::spares, worker.disk_total));
  }
  return least;
}

std::vector<Holding> CacheKeeper::held_only_by(const std::vector<Member>& leaving, const std::string& bucket,
                                               const Inventory& found) const {
  std::vector<Holding> blocks;
  const auto stays = [&](const std::string& name) {
    return !is_among(leaving, name) && !found.cluster_map->find(name)->draining;
  };
  bool some_have_fragments = false;
  for (const auto& [id, health] : found.block_health) {
    if (!health.is_readable() || health.tolerance() >= std::ssize(leaving)) continue;
    if (std::ranges::any_of(health.holders(), stays)) continue;
    some_have_fragments |= health.has_fragments();
    const Bytes size = health.holders().empty() ? kBlobBlockSize : health.block_size();
    blocks.push_back({.id = id, .holders = health.holders(), .size = size});
  }
  if (!some_have_fragments || leaving.empty()) return blocks;

  // An inventory does not say whose the fragments are.
  std::vector<std::string> others;
  std::ranges::copy_if(found.answered, std::back_inserter(others), stays);
  const Inventory rest = take_inventory(peers_, bucket, {.workers = others});
  std::erase_if(blocks, [&](const Holding& block) {
    return rest.block_health.contains(block.id) && rest.block_health.at(block.id).is_readable();
  });
  return blocks;
}

Status CacheKeeper::copy_away(const std::vector<Member>& leaving, const std::vector<Holding>& blocks) const {
  if (blocks.empty()) return {};
  const auto cluster_map = peers_.cluster_map();
  std::vector<Member> takers;
  for (const Member* worker : cluster_map->ring()) {
    if (!is_among(leaving, worker->name)) takers.push_back(*worker);
  }
  const auto rooms = peers_.ask<pb::StoreRoom>(takers, pb::StoreAskRoom(), Peers::Wait::unless_silent);
  std::map<std::string, Bytes> free;
  for (const auto& [name, room] : rooms) free[name] = room.free();
  const auto that_keep = [&](Portion portion, Bytes size) {
    std::vector<const Member*> roomy;
    for (const Member& worker : takers) {
      if (free[worker.name] >= collector_.kept_free(portion, worker.disk_total) + size)
        roomy.push_back(&worker);
    }
    return roomy;
  };

  const Instant deadline = now() + kTimeToCopyAway;
  bool some_are_silent = rooms.size() < takers.size(), has_copied = false;
  const auto copy = [&](const Holding& block) -> Status {
    const Bytes size = block.size + 2 * kPageSize;
    const std::string what = describe_bucket(block.id.bucket);
    // Refusals alone are gone through to their end, or every call would stop at the same place.
    while (now() < deadline || !(has_copied || some_are_silent)) {
      std::vector<const Member*> roomy = that_keep(Portion::spares, size);
      if (roomy.empty() && !can_be_recomputed(block.id.bucket)) roomy = that_keep(Portion::everything, size);
      if (roomy.empty() && some_are_silent)
        return error(Code::unavailable, "{} cannot be copied: workers that might take it do not answer",
                     what);
      if (roomy.empty() && can_be_recomputed(block.id.bucket)) return {};
      if (roomy.empty()) {
        return error(Code::no_space,
                     "no other worker has room for the last copy of {}; free some room, or delete that job",
                     what);
      }
      const Member& taker = *roomy[checksum(block.id.digest, block.id.index) % roomy.size()];
      free[taker.name] -= size;
      const auto reply = peers_.call_while_heard<pb::StoreSent>(taker, request_to_keep(block), kCopyTimeout);
      if (reply && reply->kept()) {
        probe("store.cache_copied_away");
        has_copied = true;
        return {};
      }
      if (!reply && reply.error().code == Code::not_found)
        return error(Code::unavailable, "{} could not be read to be copied", what);
      if (!reply && reply.error().code == Code::unavailable) some_are_silent = true;
      free[taker.name] = 0;
    }
    return error(Code::unavailable, "{} is still being copied", what);
  };
  Status outcome;
  for_each_index(std::ssize(blocks), kCopiesAtOnce, [&](Index i) {
    if (const Status copied = copy(blocks[i]); !copied) outcome = copied;
  }).value();
  return outcome;
}

}  // namespace farsolve::store
