// Collection, repair and draining.

#include <algorithm>

#include "store/remote/bucket_shards.hpp"
#include "store/repair/repair_hold.hpp"
#include "store/repair/scrub.hpp"
#include "store/repair/stripe_census.hpp"
#include "store/store_parts.hpp"

namespace farsolve::store {
namespace {

// That lists every file, so it is rarer on a disk with many.
constexpr Seconds kVerifyEvery{15};
constexpr double kBucketsPerVerify = 10'000;
constexpr Seconds kUntilScanned{15};  // after a write
constexpr Index kMostUnscanned = 32;  // with more, a drain is taken to be unfinished
constexpr Index kCachesAtOnce = 32, kUploadsAtOnce = 8;

}  // namespace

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
                          parts.retention, std::move(announce), [&parts](const std::vector<Holding>& blocks) {
                            return parts.cache_keeper->copy_away({parts.peers.self()}, blocks).ok();
                          });
  parts.cache_keeper.emplace(parts.peers, *parts.collector);
  parts.repair_scanner.emplace(parts.runtime, parts.rpc, parts.peers, parts.local_store, *parts.repairer,
                               *parts.copy_sender, *parts.cache_keeper, parts.retention,
                               [this](const pb::Blob& blob) { return get_blob(blob); });
  parts.background.spawn([&parts] {
    const InClass in_class(TrafficClass::upkeep);
    scrub(parts.local_store, parts.disk, parts.pace);
  });
}

std::shared_ptr<void> Store::on_drop(DropListener listener) {
  require(parts_->drop_listener.expired(), "the store has one listener");
  const auto kept = std::make_shared<DropListener>(std::move(listener));
  parts_->drop_listener = kept;
  return kept;
}

std::shared_ptr<void> Store::on_whole_copy(std::function<void(const BlockId&)> listener) {
  return parts_->local_store.on_whole_copy(std::move(listener));
}

std::shared_ptr<void> Store::make_way() { return parts_->pace.make_way(); }

void Store::reconsider(const std::string& bucket) { parts_->hints.add(bucket); }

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

bool Store::has_room_for_parity_of_cache(Bytes size, const std::string& bucket) {
  return parts_->cache_keeper && parts_->cache_keeper->has_room_for_parity(size, bucket);
}

void Store::wait_for_loss() {
  LocalStore& local_store = parts_->local_store;
  for (const std::uint64_t mark = local_store.mark(); local_store.mark() == mark;) {
    sleep_for(kVerifyEvery * (1 + double(local_store.buckets().size()) / kBucketsPerVerify));
    std::ignore = local_store.verify();  // a disk that fails is the DiskMonitor's business
  }
}

Protection Store::protection(const std::vector<pb::StoreRequired>& required, RollCall roll_call) {
  std::vector<pb::StoreRequired> blocks;
  std::vector<std::string> uploads;
  for (const pb::StoreRequired& one : required) {
    if (one.bucket().starts_with(kStripesOf) || one.bucket().starts_with(kPartsOf)) {
      uploads.push_back(one.bucket());
    } else {
      blocks.push_back(one);
    }
  }
  Protection protection = ask_repair_scanners(parts_->peers, blocks, roll_call);
  const auto cluster_map = parts_->peers.cluster_map();
  for_each_index(std::ssize(uploads), kUploadsAtOnce, [&](Index i) {
    if (!protection.complete) return;
    const std::string name = uploads[i].substr(uploads[i].find('/') + 1);
    if (uploads[i].starts_with(kStripesOf))
      return count_weak_stripes(protection, parts_->rpc, *cluster_map, name);
    const std::size_t slash = name.find('/');
    count_weak_parts(protection, parts_->rpc, parts_->peers, name.substr(0, slash), name.substr(slash + 1));
  }).value();
  const auto has_pieces = [](const std::string& upload) { return upload.starts_with(kStripesOf); };
  if (protection.complete && std::ranges::any_of(uploads, has_pieces))
    count_lone_pieces(protection, parts_->rpc, *cluster_map);
  if (!uploads.empty() && !protection.complete) protection.tolerance = 0;
  return protection;
}

std::vector<std::string> Store::drained_workers(std::string* obstacle) {
  require(parts_->repair_scanner.has_value(), "maintenance has started");
  const auto cluster_map = parts_->peers.cluster_map();
  std::vector<std::string> names;
  std::vector<Member> live;
  for (const Member& worker : cluster_map->workers()) {
    if (worker.draining) names.push_back(worker.name);
    if (worker.draining && worker.live) live.push_back(worker);
  }
  if (names.empty()) return {};
  if (const Status scanned = scanners_find_drained(parts_->peers, *cluster_map); !scanned) {
    if (obstacle) *obstacle = scanned.error().message;
    return {};
  }

  // A writer may have heard of the drain late, and the scanners not yet of what it wrote.
  pb::StoreList request;
  request.set_touched_within_s(kUntilScanned.count());
  const Listing listing = list_buckets(parts_->peers, live, request);
  if (listing.answered.size() < live.size() || std::ssize(listing.buckets) > kMostUnscanned) return {};
  const std::vector<std::string> buckets(listing.buckets.begin(), listing.buckets.end());
  bool all_safe = true;
  for_each_index(std::ssize(buckets), kMostUnscanned, [&](Index i) {
    const auto retention = parts_->retention(buckets[i], Retention::held_cache);
    const Retention kept = retention ? retention.value() : Retention::keep;
    if (kept == Retention::drop) return;
    const Inventory found = take_inventory(parts_->peers, buckets[i], {});
    const CacheKeeper& caches = *parts_->cache_keeper;
    const bool is_safe =
        kept == Retention::cache
            ? is_conclusive(std::ssize(found.answered), *found.cluster_map) &&
                  caches.blocks_to_copy(found).empty() &&
                  caches.copy_away({}, caches.held_only_by({}, buckets[i], found)).ok()
            : shows_all_protected(found, kept == Retention::keep ? Purpose::put : Purpose::copies);
    if (!is_safe) all_safe = false;
  }).value();
  return all_safe ? names : std::vector<std::string>();
}

Status Store::secure_without(const std::string& prefix, const std::vector<Member>& holders,
                             const std::function<Care(const std::string& bucket)>& care_of) {
  require(parts_->repair_scanner.has_value(), "maintenance has started");
  const auto check_heard = [&](const std::set<std::string>& answered) -> Status {
    for (const Member& holder : holders) {
      if (!answered.contains(holder.name))
        return error(Code::unavailable, "{} does not say what it holds", holder.name);
    }
    return {};
  };
  pb::StoreList request;
  request.set_prefix(prefix);
  const Listing listing = list_buckets(parts_->peers, holders, request);
  if (const Status heard = check_heard(listing.answered); !heard) return heard;
  const std::vector<std::string> buckets(listing.buckets.begin(), listing.buckets.end());
  std::vector<Holding> at_risk;
  const auto examine = [&](const std::string& bucket) {
    const Retention retention = parts_->retention(bucket, Retention::drop).value();
    if (retention == Retention::drop) return;
    const Care care = retention == Retention::cache ? Care::as_cache : care_of(bucket);
    if (care == Care::elsewhere) return;
    const Inventory found = take_inventory(parts_->peers, bucket, {.wait = Peers::Wait::for_failure_timeout});
    check_heard(found.answered).value();
    auto to_copy =
        care == Care::as_cache ? parts_->cache_keeper->blocks_to_copy(found) : std::vector<BlockId>();
    // Repair will not make these copies now. The last ones are still moved below.
    if (retention == Retention::cache && !to_copy.empty())
      hold_off(to_copy, found, ask_who_is_excused(parts_->rpc), true);
    if (to_copy.empty()) {
      const std::vector<Holding> blocks = parts_->cache_keeper->held_only_by(holders, bucket, found);
      return void(at_risk.insert(at_risk.end(), blocks.begin(), blocks.end()));
    }
    if (retention != Retention::cache) parts_->copy_sender->order(to_copy, found, CopySender::Haste::needed);
    // There may have been no room at the scanner's last look.
    pb::StoreAlert alert;
    alert.add_buckets(bucket);
    parts_->peers.ask<pb::StoreDone>(repair_scanners(*parts_->peers.cluster_map()), alert,
                                     Peers::Wait::unless_silent);
    throw Failure(error(Code::unavailable, "{} is still being copied", describe_bucket(bucket)));
  };
  Status outcome;
  for_each_index(std::ssize(buckets), kCachesAtOnce, [&](Index i) {
    if (!outcome) return;
    if (const Status examined = capture([&] { examine(buckets[i]); }); !examined) outcome = examined;
  }).value();
  return outcome ? parts_->cache_keeper->copy_away(holders, at_risk) : outcome;
}

}  // namespace farsolve::store
