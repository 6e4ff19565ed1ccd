#include "store/store.hpp"

#include <algorithm>
#include <cstring>

#include "core/probe.hpp"
#include "store/coding/plan.hpp"
#include "store/remote/bucket_shards.hpp"
#include "store/remote/eraser.hpp"
#include "store/remote/local_store_service.hpp"
#include "store/remote/parity_sender.hpp"
#include "store/repair/copy_sender.hpp"
#include "store/repair/repair_scanner.hpp"
#include "store/repair/scrub.hpp"

namespace farsolve::store {
namespace {

constexpr Index kBlobBlocksAtOnce = 4;
constexpr std::size_t kLongestBucketName = 1024;
constexpr std::size_t kDigestSize = 32;
constexpr int kProtectRounds = 4, kCopyRounds = 2;
// That lists every file, so it is rarer on a disk with many.
constexpr Seconds kVerifyEvery{15};
constexpr double kBucketsPerVerify = 10'000;
constexpr Seconds kUntilScanned{15};  // after a write
constexpr Index kMostUnscanned = 32;  // with more, a drain is taken to be unfinished
constexpr Index kCachesAtOnce = 32;

std::vector<Holding> readable_in(const Inventory& found) {
  std::vector<Holding> result;
  for (const auto& [id, health] : found.block_health) {
    if (!health.is_readable()) continue;
    result.push_back({id, health.holders(), health.is_protected(*found.cluster_map), health.wan_bytes(),
                      std::max<Index>(0, health.tolerance()), health.block_size(),
                      health.has_its_copies(*found.cluster_map)});
  }
  return result;
}

std::vector<Holding> holdings(const Inventory& found) {
  std::vector<Holding> result;
  offload(Lane::io, [&] { result = readable_in(found); });
  return result;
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

Purpose purpose_of(Redundancy redundancy) {
  if (redundancy == Redundancy::one_copy) return Purpose::one_copy;
  return redundancy == Redundancy::full ? Purpose::put : Purpose::copies;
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

Status check_digests(const pb::Blob& blob) {
  if (blob.size() >= 0 && blob.digests_size() == ceil_div(blob.size(), kBlobBlockSize)) return {};
  return error(Code::invalid, "the size and the digests of {} do not agree", blob.bucket());
}

}  // namespace

struct Store::Parts {
  Runtime& runtime;
  Rpc& rpc;
  Disk& disk;
  Peers peers;
  LocalStore local_store{runtime, disk, peers.self().threads};
  Fetcher fetcher{peers, local_store};
  BlockWriter block_writer{runtime, peers, fetcher};
  Eraser eraser{runtime, peers};
  MaintenanceThrottle pace;
  std::weak_ptr<DropListener> drop_listener;
  // From open() on.
  std::optional<LocalStoreService> service;
  std::optional<Repairer> repairer;
  std::optional<ParitySender> parity_sender;
  std::optional<CopySender> copy_sender;
  // From maintain() on.
  AskRetention retention;
  std::optional<GarbageCollector> collector;
  std::optional<CacheKeeper> cache_keeper;
  std::optional<RepairScanner> repair_scanner;
  Scope background{runtime};
};

Store::Store(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory, const Settings& settings)
    : parts_(new Parts{runtime, rpc, disk, Peers(runtime, rpc, directory, settings)}) {}

Store::~Store() = default;

Status Store::open() {
  Parts& parts = *parts_;
  if (const Status opened = parts.local_store.open(); !opened) return opened;
  parts.service.emplace(parts.rpc, parts.local_store);
  parts.repairer.emplace(parts.rpc, parts.peers, parts.local_store, parts.fetcher, parts.block_writer,
                         parts.pace);
  parts.parity_sender.emplace(parts.rpc, parts.peers, parts.local_store);
  parts.copy_sender.emplace(parts.runtime, parts.rpc, parts.peers, parts.local_store, parts.block_writer,
                            parts.pace);
  return {};
}

Status Store::check_enough_live(Bytes block_size) {
  return store::check_enough_live(block_size, *parts_->peers.confirmed_cluster_map());
}

Status Store::for_whole_cluster(const std::function<void()>& body) {
  return capture([&] {
    for (;; probe("store.cluster_was_larger")) {
      const Index assumed = wanted_tolerance();
      side_by_side([&] { parts_->peers.refresh_cluster_map().value(); }, body);
      if (wanted_tolerance() <= assumed) return;
    }
  });
}

Result<Receipt> Store::put(const BlockId& id, Buffer bytes, const std::string& home_site,
                           const std::string& home_worker, Redundancy redundancy, Precedence precedence,
                           std::optional<std::uint64_t> checksum) {
  if (id.bucket.empty() || id.bucket.size() > kLongestBucketName || id.digest.size() != kDigestSize) {
    return error(Code::invalid, "a block needs a bucket's name and a SHA-256 digest");
  }
  parts_->eraser.revoke(id);
  const bool has_one_copy = redundancy == Redundancy::one_copy;
  if (has_one_copy && home_worker == parts_->peers.self().name && put_here(id, bytes, checksum))
    return Receipt{{parts_->peers.self().site}};
  const std::string home = home_site.empty() ? parts_->peers.self().site : home_site;
  const auto outcome = parts_->block_writer.spread({.id = id,
                                                    .bytes = std::move(bytes),
                                                    .checksum = checksum,
                                                    .home_site = home,
                                                    .home_worker = home_worker,
                                                    .purpose = purpose_of(redundancy),
                                                    .precedence = precedence,
                                                    .uploaded = is_input(id)});
  if (!outcome) return outcome.error();
  if (has_one_copy) ask_for_second_copy(id, outcome->holders.front());
  return outcome->receipt;
}

// If it fails, the block goes elsewhere.
Status Store::put_here(const BlockId& id, const Buffer& bytes, std::optional<std::uint64_t> checksum) {
  const auto is_slow = [&peers = parts_->peers] { return peers.has_slow_disk(peers.self().name); };
  const Error too_slow{Code::unavailable, "this disk is slow"};
  if (is_slow()) return too_slow;
  const Label label{bytes.size(), checksum ? *checksum : checksum_of(bytes), bytes.size(), true};
  const auto fail_once_slow = [&] {
    while (!is_slow()) sleep_for(kGlance);
    throw Failure(too_slow);
  };
  const Status written = race({[&] {
                                 parts_->local_store.write({{id, Shape{}, label}, bytes}).value();
                               },
                               fail_once_slow});
  if (written) parts_->copy_sender->owe(id);
  return written;
}

void Store::ask_for_second_copy(const BlockId& id, const std::string& holder) {
  parts_->background.spawn([this, id, holder] {
    pb::StoreSendCopies request;
    *request.add_blocks() = to_message(id);
    const auto cluster_map = parts_->peers.cluster_map();
    if (const Member* worker = cluster_map->find(holder)) parts_->copy_sender->order(*worker, request);
  });
}

Result<Buffer> Store::get(const BlockId& id, const std::vector<std::string>& holders) {
  const auto copy = parts_->fetcher.fetch(id, holders);
  if (!copy) return copy.error();
  return copy->bytes;
}

Status Store::scan(const BlockId& id, const std::vector<std::string>& holders, Bytes stride,
                   const Scanner& scanner) {
  if (parts_->local_store.scan(id, stride, scanner)) return {};
  const auto bytes = get(id, holders);
  if (!bytes) return bytes.error();
  offload(Lane::io, [&] { scanner(0, bytes.value()); });
  return {};
}

void Store::read_ahead(const BlockId& id) { parts_->local_store.read_ahead(id); }

bool Store::scan_some(const BlockId& id, Bytes stride, std::span<const Index> wanted,
                      std::vector<std::uint64_t>& sums, const Scanner& scanner) {
  return parts_->local_store.scan_some(id, stride, wanted, sums, scanner);
}

bool Store::has_piece_of(const std::string& bucket, Index index) const {
  const auto next = parts_->local_store.key_after(bucket, LocalStore::Key{index});
  return next && next->index == index;
}

std::optional<BlockId> Store::whole_copy_of(const std::string& bucket, Index index) const {
  std::optional key = LocalStore::Key{index};
  while ((key = parts_->local_store.key_after(bucket, key)) && key->index == index) {
    if (const BlockId id{bucket, index, key->digest}; has_whole_copy(id)) return id;
  }
  return std::nullopt;
}

bool Store::has_whole_copy(const BlockId& id) const { return parts_->local_store.has_whole_copy(id); }

bool Store::has_other_version(const BlockId& id) const {
  std::optional key = LocalStore::Key{id.index};
  while ((key = parts_->local_store.key_after(id.bucket, key)) && key->index == id.index) {
    if (key->digest != id.digest) return true;
  }
  return false;
}

Glimpse Store::glimpse(const std::string& bucket) {
  const Inventory found = take_inventory(parts_->peers, bucket, {.wait = Peers::Wait::briefly, .pin = true});
  return {holdings(found), std::ssize(found.cluster_map->live()) - std::ssize(found.answered)};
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

Result<std::vector<Holding>> Store::quorum_inventory(const std::string& bucket,
                                                     const std::vector<std::string>& witnesses, Pin pin) {
  Inventory found = take_inventory(parts_->peers, bucket, {.pin = pin == Pin::yes});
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
  // Second copies come in a round of their own, which does not count.
  for (int round = 0, copy_rounds = 0; round < kProtectRounds;) {
    const Inventory found =
        take_inventory(parts_->peers, bucket, {.wait = Peers::Wait::for_failure_timeout, .pin = true});
    const auto wanting = unprotected(found, blocks, redundancy);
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

void Store::erase(const BlockId& id) { parts_->eraser.erase(id); }

Result<pb::Blob> Store::put_blob(const std::string& bucket, Buffer bytes, Bytes* wan_bytes,
                                 Precedence precedence, Redundancy redundancy, Index first_index) {
  std::vector<Digest> digests(ceil_div(bytes.size(), kBlobBlockSize));
  const std::vector<Member> homes = parts_->peers.cluster_map()->live();
  const Status stored = for_each_index(std::ssize(digests), kBlobBlocksAtOnce, [&](Index i) {
    const Bytes offset = i * kBlobBlockSize;
    const Buffer block = bytes.slice(offset, std::min(kBlobBlockSize, bytes.size() - offset));
    digests[i] = digest_of(block);
    const std::string home =
        homes.empty() ? "" : homes[(checksum(bucket) + first_index + i) % homes.size()].site;
    const Bytes sent =
        put({bucket, first_index + i, digests[i]}, block, home, {}, redundancy, precedence)->wan_bytes;
    if (wan_bytes) *wan_bytes += sent;
  });
  if (!stored) return stored.error();
  pb::Blob blob;
  blob.set_bucket(bucket);
  blob.set_size(bytes.size());
  blob.set_first_index(first_index);
  blob.mutable_digests()->Assign(digests.begin(), digests.end());
  return blob;
}

Result<Buffer> Store::get_blob(const pb::Blob& blob) {
  if (const Status agrees = check_digests(blob); !agrees) return agrees.error();
  const Buffer bytes = Buffer::allocate(blob.size());
  if (const Status loaded = read_blob(blob, 0, bytes); !loaded) return loaded.error();
  return bytes;
}

Status Store::read_blob(const pb::Blob& blob, Index first, const Buffer& bytes) {
  if (const Status agrees = check_digests(blob); !agrees) return agrees;
  return for_each_index(ceil_div(bytes.size(), kBlobBlockSize), kBlobBlocksAtOnce, [&](Index i) {
    const BlockId id{blob.bucket(), blob.first_index() + first + i, blob.digests().at(int(first + i))};
    const Buffer block = get(id).value();
    if (block.size() != std::min(kBlobBlockSize, blob.size() - (first + i) * kBlobBlockSize)) {
      throw Failure(error(Code::corrupt, "{} has the wrong size", describe(id)));
    }
    const Buffer place = bytes.slice(i * kBlobBlockSize, block.size());
    offload(Lane::io, [&] { std::memcpy(place.data(), block.data(), block.size()); });
  });
}

void Store::maintain(AskRetention retention, AnnounceEviction announce) {
  Parts& parts = *parts_;
  require(parts.repairer && !parts.repair_scanner, "maintenance starts once, after open()");
  parts.retention = [&parts, retention](const std::string& bucket, Retention confirm_from) {
    return capture([&] {
      const Retention answer = retention(bucket, confirm_from).value();
      const auto listener = parts.drop_listener.lock();
      if (listener && answer == Retention::drop) (*listener)(bucket);
      return answer;
    });
  };
  parts.collector.emplace(parts.runtime, parts.rpc, parts.peers, parts.disk, parts.local_store,
                          parts.retention, std::move(announce));
  parts.cache_keeper.emplace(parts.peers, *parts.collector);
  parts.repair_scanner.emplace(parts.runtime, parts.rpc, parts.peers, parts.local_store, *parts.repairer,
                               *parts.copy_sender, *parts.cache_keeper, parts.retention,
                               [this](const pb::Blob& blob) { return get_blob(blob); });
  parts.background.spawn([&parts] { scrub(parts.local_store, parts.pace); });
}

std::shared_ptr<void> Store::on_drop(DropListener listener) {
  require(parts_->drop_listener.expired(), "the store has one listener");
  const auto kept = std::make_shared<DropListener>(std::move(listener));
  parts_->drop_listener = kept;
  return kept;
}

std::shared_ptr<void> Store::make_way() { return parts_->pace.make_way(); }

bool Store::has_jobs() const { return parts_->pace.has_jobs(); }

void Store::reconsider(const std::string& bucket) {
  pb::StoreReconsider hint;
  hint.set_bucket(bucket);
  parts_->peers.tell_everyone(hint);
}

void Store::keep_room(std::function<Bytes()> promised) {
  parts_->block_writer.keep_room(std::move(promised));
  parts_->local_store.keep_spare_pages();  // for the puts that free room
}

void Store::make_room(Bytes free_per_worker) {
  pb::StoreMakeRoom request;
  request.set_free(free_per_worker);
  parts_->peers.tell_everyone(request);
}

Bytes Store::room_in_demand() const { return parts_->collector ? parts_->collector->room_in_demand() : 0; }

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

Bytes Store::bytes_per_worker(Bytes size, Redundancy redundancy) const {
  return planned_bytes_per_worker(size, *parts_->peers.cluster_map(), redundancy == Redundancy::full);
}

Bytes Store::bytes_per_worker_with_all_live(Bytes size) const {
  std::vector<Member> workers = parts_->peers.cluster_map()->workers();
  for (Member& worker : workers) worker.live = true;
  return planned_bytes_per_worker(size, ClusterMap(std::move(workers)));
}

Usage Store::usage() const {
  Usage usage{.evictable = parts_->collector ? parts_->collector->evictable() : 0};
  for (const std::string& bucket : parts_->local_store.buckets()) {
    const LocalStore::BucketState state = *parts_->local_store.state(bucket);
    usage.stored += state.bytes;
    usage.pieces += state.pieces;
    usage.buckets += state.pieces > 0;
  }
  return usage;
}

Index Store::wanted_tolerance() const { return parts_->peers.cluster_map()->wanted_tolerance(); }

void Store::wait_for_loss() {
  LocalStore& local_store = parts_->local_store;
  for (const std::uint64_t mark = local_store.mark(); local_store.mark() == mark;) {
    sleep_for(kVerifyEvery * (1 + double(local_store.buckets().size()) / kBucketsPerVerify));
    std::ignore = local_store.verify();  // a disk that fails is the DiskMonitor's business
  }
}

Protection Store::protection(const std::vector<pb::StoreRequired>& required, RollCall roll_call) {
  return ask_repair_scanners(parts_->peers, required, roll_call);
}

std::vector<std::string> Store::drained_workers() {
  require(parts_->repair_scanner.has_value(), "maintenance has started");
  const auto cluster_map = parts_->peers.cluster_map();
  std::vector<std::string> names;
  std::vector<Member> live;
  for (const Member& worker : cluster_map->workers()) {
    if (worker.draining) names.push_back(worker.name);
    if (worker.draining && worker.live) live.push_back(worker);
  }
  if (names.empty() || !scanners_find_drained(parts_->peers, *cluster_map)) return {};

  // A writer may have heard of the drain late, and the scanners not yet of what it wrote.
  pb::StoreList request;
  request.set_touched_within_s(kUntilScanned.count());
  const Listing listing = list_buckets(parts_->peers, live, request);
  if (listing.answered.size() < live.size() || std::ssize(listing.buckets) > kMostUnscanned) return {};
  const std::vector<std::string> buckets(listing.buckets.begin(), listing.buckets.end());
  bool all_safe = true;
  for_each_index(std::ssize(buckets), kMostUnscanned, [&](Index i) {
    const auto retention = parts_->retention(buckets[i], Retention::keep_copies);
    const Retention kept = retention ? retention.value() : Retention::keep;
    if (kept == Retention::drop) return;
    const Inventory found = take_inventory(parts_->peers, buckets[i], {});
    if (kept == Retention::cache
            ? !parts_->cache_keeper->blocks_to_copy(found).empty()
            : !shows_all_protected(found, kept == Retention::keep ? Purpose::put : Purpose::copies))
      all_safe = false;
  }).value();
  return all_safe ? names : std::vector<std::string>();
}

bool Store::is_copying_caches(const std::string& prefix, const std::vector<Member>& holders,
                              const std::function<bool(const std::string& bucket)>& is_lent) {
  require(parts_->repair_scanner.has_value(), "maintenance has started");
  pb::StoreList request;
  request.set_prefix(prefix);
  const Listing listing = list_buckets(parts_->peers, holders, request);
  const bool are_several = holders.size() > 1;
  const auto lacks_a_holder = [&](const std::set<std::string>& answered) {
    return are_several && !std::ranges::all_of(
                              holders, [&](const Member& holder) { return answered.contains(holder.name); });
  };
  if (lacks_a_holder(listing.answered)) return true;
  const std::vector<std::string> buckets(listing.buckets.begin(), listing.buckets.end());
  bool is_copying = false;
  std::vector<Holding> at_risk;
  for_each_index(std::ssize(buckets), kCachesAtOnce, [&](Index i) {
    if (is_copying) return;
    const auto retention = parts_->retention(buckets[i], Retention::drop);
    if (!retention && retention.error().code == Code::unavailable) is_copying = true;
    if (!retention || retention.value() == Retention::drop) return;
    if (retention.value() != Retention::cache && !is_lent(buckets[i])) return;
    const auto wait = are_several ? Peers::Wait::for_failure_timeout : Peers::Wait::unless_silent;
    const Inventory found = take_inventory(parts_->peers, buckets[i], {.wait = wait});
    if (lacks_a_holder(found.answered)) return void(is_copying = true);
    const std::vector<BlockId> to_copy = parts_->cache_keeper->blocks_to_copy(found);
    if (to_copy.empty()) {
      if (!are_several) return;
      const std::vector<Holding> blocks = parts_->cache_keeper->held_only_by(holders, buckets[i], found);
      at_risk.insert(at_risk.end(), blocks.begin(), blocks.end());
      return;
    }
    is_copying = true;
    if (retention.value() != Retention::cache)
      parts_->copy_sender->order(to_copy, found, CopySender::Haste::needed);
    // There may have been no room at the scanner's last look.
    pb::StoreAlert alert;
    alert.add_buckets(buckets[i]);
    parts_->peers.ask<pb::StoreDone>(repair_scanners(*parts_->peers.cluster_map()), alert,
                                     Peers::Wait::unless_silent);
  }).value();
  return is_copying || parts_->cache_keeper->copy_away(holders, at_risk);
}

}  // namespace farsolve::store
