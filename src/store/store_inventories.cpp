// What the cluster holds, and giving that its protection.

#include <algorithm>

#include "core/probe.hpp"
#include "store/coding/block_name.hpp"
#include "store/coding/pairs.hpp"
#include "store/store_parts.hpp"

namespace farsolve::store {
namespace {

constexpr int kProtectRounds = 4, kCopyRounds = 2;

std::vector<Holding> readable_in(const Inventory& found) {
  std::vector<Holding> result;
  for (const auto& [id, health] : found.block_health) {
    if (!health.is_readable()) continue;
    result.push_back({id, health.holders(), health.is_protected(*found.cluster_map), health.wan_bytes(),
                      std::max<Index>(0, health.tolerance()), health.block_size(),
                      health.has_its_copies(*found.cluster_map), health.outlives_faults(*found.cluster_map)});
  }
  return result;
}

std::vector<Holding> holdings(const Inventory& found) {
  std::vector<Holding> result;
  offload(Lane::io, [&] { result = readable_in(found); });
  return result;
}

Glimpse look_until(Peers& peers, const std::string& bucket, Peers::Wait wait, const Store::Suffice& suffice) {
  InventoryOptions options{.wait = wait, .pin = true};
  if (suffice) options.suffices = [&](const Inventory& so_far) { return suffice(holdings(so_far)); };
  const Inventory found = take_inventory(peers, bucket, options);
  return {holdings(found), std::ssize(found.cluster_map->live()) - std::ssize(found.answered)};
}

// A majority alone can miss a block: some of it may have lost their disks, or been down at the put.
Status check_heard(const std::set<std::string>& answered, const ClusterMap& cluster_map,
                   const std::vector<std::string>& witnesses) {
  for (const std::string& witness : witnesses) {
    if (!answered.contains(witness)) return error(Code::unavailable, "worker {} does not answer", witness);
  }
  const Index answers = std::ssize(answered), live = std::ssize(cluster_map.live());
  if (2 * answers > live) return {};
  return error(Code::unavailable, "only {} of the {} live workers answer; try again", answers, live);
}

// Fails if one cannot be read.
Result<std::vector<BlockId>> unprotected(const Inventory& found, const std::vector<BlockId>& wanted,
                                         Redundancy redundancy) {
  std::vector<BlockId> blocks;
  for (const BlockId& id : wanted) {
    const auto health = found.block_health.find(id);
    if (health == found.block_health.end() || !health->second.is_readable()) {
      if (is_conclusive(std::ssize(found.answered), *found.cluster_map)) {
        return error(Code::not_found, "{} is no longer in the store", describe(id));
      }
      return error(Code::unavailable, "too few of the workers that hold {} answer", describe(id));
    }
    if (!health->second.is_protected(*found.cluster_map, purpose_of(redundancy))) blocks.push_back(id);
  }
  return blocks;
}

// For each that cannot be read, the safest one with the same content that can.
std::vector<BlockId> with_stand_ins(std::vector<BlockId> blocks, const Inventory& found) {
  for (BlockId& id : blocks) {
    const auto own = found.block_health.find(id);
    if (own != found.block_health.end() && own->second.is_readable()) continue;
    const BlockId content{id.bucket, id.index, Digest(content_of(id.digest))};
    std::optional<Index> most;
    for (auto other = found.block_health.lower_bound(content);
         other != found.block_health.end() && other->first.index == content.index &&
         content_of(other->first.digest) == content.digest;
         ++other) {
      if (other->second.is_readable() && most < other->second.tolerance())
        id = other->first, most = other->second.tolerance();
    }
  }
  return blocks;
}

}  // namespace

Glimpse Store::glimpse(const std::string& bucket, const Suffice& suffice) {
  return look_until(parts_->peers, bucket, Peers::Wait::briefly, suffice);
}

Result<std::vector<Holding>> Store::inventory(const std::string& bucket, Redundancy expected, Pin pin) {
  if (expected == Redundancy::full) {
    const Inventory found = take_inventory(parts_->peers, bucket, {.pin = pin == Pin::yes});
    std::vector<Holding> listed = holdings(found);
    const bool all_answered = found.answered.size() >= found.cluster_map->live().size();
    if (all_answered || std::ranges::all_of(listed, &Holding::protected_fully)) return listed;
    // Of many workers, more can be pausing at any moment than a code has slack.
    probe("store.inventory_waited_for_the_silent");
  }
  return holdings(take_inventory(parts_->peers, bucket,
                                 {.wait = Peers::Wait::for_failure_timeout, .pin = pin == Pin::yes}));
}

Result<std::vector<Holding>> Store::inventory(const std::string& bucket,
                                              const std::vector<std::string>& workers) {
  return holdings(take_inventory(
      parts_->peers, bucket, {.workers = workers, .wait = Peers::Wait::for_failure_timeout, .pin = true}));
}

std::vector<Holding> Store::locate(const std::string& bucket, const std::vector<std::string>& workers,
                                   Index count) {
  bool has_all = false;
  const auto suffices = [&](const Inventory& found) {
    Index next = 0;
    for (const auto& [id, health] : found.block_health) next += id.index == next && !health.holders().empty();
    return has_all = next >= count;
  };
  const Inventory found = take_inventory(parts_->peers, bucket,
                                         {.workers = workers,
                                          .wait = Peers::Wait::for_failure_timeout,
                                          .pin = true,
                                          .suffices = suffices,
                                          .copies_may_suffice = true});
  std::vector<Holding> located = holdings(found);
  if (!has_all) return located;
  const std::vector<Member>& all = found.cluster_map->workers();
  const Pairs pairs(bucket, all);
  std::map<std::string, std::string> twins, silent_twins;
  for (Index worker = 0; worker < std::ssize(all); ++worker) {
    const Index twin = pairs.twin_of(worker);
    if (twin < 0 || pairs.twin_of(twin) != worker || std::ranges::count(workers, all[twin].name) == 0)
      continue;
    (found.answered.contains(all[twin].name) ? twins : silent_twins)[all[worker].name] = all[twin].name;
  }
  Index in_pairs = 0;  // less those that are not
  for (const Holding& holding : located) {
    if (holding.holders.size() > 1) in_pairs += twins[holding.holders[0]] == holding.holders[1] ? 1 : -1;
  }
  if (in_pairs < 0) return located;
  for (Holding& holding : located) {
    std::vector<std::string>& holders = holding.holders;
    if (holders.size() != 1 || !silent_twins.contains(holders.front())) continue;
    const bool has_home = found.block_health.at(holding.id).has_home();
    holders.insert(has_home ? holders.end() : holders.begin(), silent_twins.at(holders.front()));
  }
  return located;
}

Glimpse Store::inventory_until(const std::string& bucket, const Suffice& suffice) {
  return look_until(parts_->peers, bucket, Peers::Wait::for_failure_timeout, suffice);
}

Result<std::vector<Holding>> Store::quorum_inventory(const std::string& bucket,
                                                     const std::vector<std::string>& witnesses, Pin pin) {
  // An empty bucket takes the longest wait, so no shorter one comes before it.
  Inventory found =
      take_inventory(parts_->peers, bucket, {.wait = Peers::Wait::briefly, .pin = pin == Pin::yes});
  if (found.answered.size() < found.cluster_map->live().size() && !holdings(found).empty())
    found = take_inventory(parts_->peers, bucket, {.pin = pin == Pin::yes});
  if (holdings(found).empty() || !check_heard(found.answered, *found.cluster_map, witnesses))
    found = take_inventory(parts_->peers, bucket,
                           {.wait = Peers::Wait::for_failure_timeout, .pin = pin == Pin::yes});
  if (const Status heard = check_heard(found.answered, *found.cluster_map, witnesses); !heard)
    return heard.error();
  return holdings(found);
}

Result<std::vector<std::vector<Holding>>> Store::quorum_inventories(
    std::span<const std::string> buckets, const std::vector<std::string>& witnesses) {
  std::vector<Inventory> all = take_inventories(parts_->peers, buckets, Peers::Wait::unless_silent);
  const auto is_doubtful = [&](const Inventory& found) {
    return readable_in(found).empty() || !check_heard(found.answered, *found.cluster_map, witnesses);
  };
  if (std::ranges::any_of(all, is_doubtful))
    all = take_inventories(parts_->peers, buckets, Peers::Wait::for_failure_timeout);
  std::vector<std::vector<Holding>> results;
  for (const Inventory& found : all) {
    if (const Status heard = check_heard(found.answered, *found.cluster_map, witnesses); !heard)
      return heard.error();
    results.push_back(readable_in(found));
  }
  return results;
}

Result<std::vector<Holding>> Store::protect(const std::string& bucket, const std::vector<Digest>& digests,
                                            Redundancy redundancy, Bytes* wan_bytes) {
  std::vector<BlockId> blocks;
  for (const Digest& digest : digests) blocks.push_back({bucket, std::ssize(blocks), digest});
  return protect_blocks(bucket, blocks, redundancy, wan_bytes);
}

Result<std::vector<Holding>> Store::protect_blocks(const std::string& bucket,
                                                   const std::vector<BlockId>& blocks, Redundancy redundancy,
                                                   Bytes* wan_bytes) {
  require(parts_->repairer.has_value(), "the store is open");
  require(redundancy != Redundancy::one_copy, "one copy protects nothing");
  Bytes uncounted = 0;
  Bytes& sent = wan_bytes ? *wan_bytes : uncounted;
  Status repaired;
  const auto has_all = [&](const Inventory& found) {
    const auto wanting = unprotected(found, blocks, redundancy);
    return wanting && wanting->empty();
  };
  // Second copies come in a round of their own, which does not count.
  for (int round = 0, copy_rounds = 0; round < kProtectRounds;) {
    const Inventory found = take_inventory(
        parts_->peers, bucket, {.wait = Peers::Wait::for_failure_timeout, .pin = true, .suffices = has_all});
    const auto wanting = unprotected(found, with_stand_ins(blocks, found), redundancy);
    if (!wanting) return wanting.error();
    if (wanting->empty()) return holdings(found);
    if (!repaired && round > 1) return repaired.error();
    if (copy_rounds++ < kCopyRounds &&
        parts_->copy_sender->order(wanting.value(), found, CopySender::Haste::awaited).size() <
            wanting->size())
      continue;
    std::vector<BlockId> bare, damaged;
    for (const BlockId& id : wanting.value()) {
      const BlockHealth& health = found.block_health.at(id);
      (round == 0 && health.has_its_copies(*found.cluster_map) && !health.has_fragments() ? bare : damaged)
          .push_back(id);
    }
    side_by_side([&] { parts_->parity_sender->order(bare, found, sent); },
                 [&] {
                   repaired = parts_->repairer->repair_all(damaged, found, Repairer::Pace::full_speed,
                                                           redundancy, sent);
                 });
    ++round;
  }
  return error(Code::unavailable, "workers kept failing while {} was being protected", bucket);
}

Room Store::room(const std::vector<std::string>& buckets) {
  pb::StoreAskRoom request;
  request.mutable_buckets()->Assign(buckets.begin(), buckets.end());
  std::vector<Member> workers = parts_->peers.cluster_map()->live();
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  Room sum;
  for (const auto& [name, room] :
       parts_->peers.ask<pb::StoreRoom>(workers, request, Peers::Wait::unless_silent)) {
    sum.free += room.free();
    sum.stored += room.stored();
    sum.free_by_worker[name] = room.free();
    sum.pages.push_back(room.pages());
  }
  return sum;
}

Result<std::vector<std::string>> Store::buckets(const std::string& prefix,
                                                const std::vector<std::string>& witnesses) {
  pb::StoreList request;
  request.set_prefix(prefix);
  const auto cluster_map = parts_->peers.cluster_map();
  const Listing listing = list_buckets(parts_->peers, cluster_map->workers(), request);
  if (const Status heard = check_heard(listing.answered, *cluster_map, witnesses); !heard)
    return heard.error();
  return std::vector(listing.buckets.begin(), listing.buckets.end());
}

}  // namespace farsolve::store
