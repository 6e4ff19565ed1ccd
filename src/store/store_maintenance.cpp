// Collection, repair and draining.

#include <algorithm>

#include "store/remote/bucket_shards.hpp"
#include "store/repair/scrub.hpp"
#include "store/store_parts.hpp"

namespace farsolve::store {
namespace {

// That lists every file, so it is rarer on a disk with many.
constexpr Seconds kVerifyEvery{15};
constexpr double kBucketsPerVerify = 10'000;
constexpr Seconds kUntilScanned{15};  // after a write
constexpr Index kMostUnscanned = 32;  // with more, a drain is taken to be unfinished
constexpr Index kCachesAtOnce = 32;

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
