#include "store/repair/repair_scanner.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/remote/bucket_shards.hpp"
#include "store/remote/local_store_service.hpp"
#include "store/repair/hints.hpp"
#include "store/repair/repair_hold.hpp"
#include "store/repair/trimmer.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kTick{1};
constexpr Seconds kLeastBetweenScans{5};
constexpr Seconds kMostBetweenScans{600};
// A scan calls every worker, so in a large cluster it is rarer, and waits until workers have stopped
// joining.
constexpr double kWorkersPerRoutineScan = 32;
constexpr Seconds kSettlingPerWorker{0.01};
constexpr Seconds kLongestSettling{60};
// A block that lacks pieces may be in the middle of its put.
constexpr Seconds kPutGrace{5};
// An absent worker may be restarting, and come back with all that it had.
constexpr Seconds kAbsenceGrace{30};
constexpr Seconds kRetryAfter{15};
// While a matrix arrives, some worker reports a change every second, and each inspection has every worker go
// through all of it. So the next waits in proportion to that work, for kRetryAfter at most.
constexpr Seconds kDeafPerBlockAndWorker{1e-5};
// What must be kept waits for the end of a round of inspections, so caches begin no repair later in it.
constexpr Seconds kTimeForCaches{5};
constexpr Index kBucketsAtOnce = 4;
// Fewer are soon inspected one by one.
constexpr Index kLeastAtAGlance = 32, kMostAtAGlance = 256;
constexpr std::size_t kRepairsPerWorker = 8;
// After the workers have last changed, and between the passes over a bucket. The next listing brings more.
constexpr Seconds kTrimAfter{10};
constexpr Index kMostTrimPasses = 4;
constexpr Bytes kTrimmedPerWorker = 8 * kMiB;  // in one inspection, for which repair may have to wait
constexpr Seconds kRollCallTimeout{3};

void call_roll(Peers& peers, const ClusterMap& cluster_map, pb::StoreAskProtection& ask) {
  const std::vector<Member> live = cluster_map.live();
  const Seconds timeout = kRollCallTimeout + first_contact(std::ssize(cluster_map.workers()));
  for_each_index(std::ssize(live), std::ssize(live), [&](Index i) {
    const auto reply = peers.call_while_heard<pb::StoreMark>(live[i], pb::StoreRollCall(), timeout);
    if (reply) (*ask.mutable_marks())[live[i].name] = reply->mark();
    if (!reply) ask.add_silent(live[i].name);
  }).value();
}

std::vector<BlockId> needing_repair(const Inventory& found, Purpose purpose) {
  std::vector<BlockId> blocks;
  for (const auto& [id, health] : found.block_health) {
    if (health.is_readable() && health.needs_repair(*found.cluster_map, purpose)) blocks.push_back(id);
  }
  return blocks;
}

}  // namespace

RepairScanner::RepairScanner(Runtime& runtime, Rpc& rpc, Peers& peers, LocalStore& local_store,
                             Repairer& repairer, CopySender& copy_sender, const CacheKeeper& cache_keeper,
                             AskRetention retention, ProtectionChecker::ReadBlob read_blob)
    : rpc_(rpc),
      peers_(peers),
      repairer_(repairer),
      copy_sender_(copy_sender),
      cache_keeper_(cache_keeper),
      retention_(std::move(retention)),
      protection_checker_(runtime, peers, cache_keeper, retention_, std::move(read_blob),
                          [this](const std::string& bucket) {
                            if (!watched_buckets_.contains(bucket) || !watched_buckets_.at(bucket).due)
                              alerted_.insert(bucket);
                          }),
      changed_at_(runtime.now()),
      unsettled_since_(changed_at_),
      change_notifier_(runtime, peers, local_store),
      scope_(runtime) {
  services_.push_back(serve<pb::StoreAlert>(rpc, [this](const pb::StoreAlert& alert) {
    on_alert(alert);
    return pb::StoreDone();
  }));
  services_.push_back(serve<pb::StoreAskProtection>(
      rpc, [this](const auto& ask) { return protection_checker_.assess(ask); }));
  services_.push_back(serve<pb::StoreAskDrained>(
      rpc, [this](const pb::StoreAskDrained& ask) { return report_on_drain(ask.membership()); }));
  services_.push_back(listen_for_hints(rpc, [this](const std::string& bucket) {
    if (watched_buckets_.contains(bucket)) alerted_.insert(bucket);
  }));
  scope_.spawn([this] { scan(); });
}

void RepairScanner::on_alert(const pb::StoreAlert& alert) {
  const std::vector<Member> all = repair_scanners(*peers_.cluster_map());
  for (const std::string& bucket : alert.buckets()) {
    if (is_scanned_by(peers_.self().name, bucket, all)) alerted_.insert(bucket);
  }
}

// A bucket that is new since the listing counts from its first inspection. Until then it is the asker's
// business.
pb::StoreDrained RepairScanner::report_on_drain(std::uint64_t membership) {
  if (!all_listed_in_ && listed_at_ && now() - *listed_at_ > kAbsenceGrace) list_is_stale_ = true;
  pb::StoreDrained report;
  report.set_drained(all_listed_in_ == membership);
  for (const auto& [bucket, watched] : watched_buckets_) {
    if (!watched.counts || watched.safe_in == membership) continue;
    report.set_drained(false);
    if (!watched.obstacle.empty()) report.set_obstacle(watched.obstacle);
  }
  return report;
}

bool RepairScanner::has_settled(const ClusterMap& cluster_map) const {
  const Seconds settling = kSettlingPerWorker * cluster_map.workers().size();
  return settling < kTick || now() - changed_at_ > settling || now() - unsettled_since_ > kLongestSettling;
}

void RepairScanner::scan() {
  for (Seconds tick{};; sleep_for(tick)) {
    const auto cluster_map = peers_.cluster_map();
    tick = std::max(kTick, kSettlingPerWorker * cluster_map->workers().size() / 2);
    const std::uint64_t latest = cluster_map->membership_hash();
    if (std::exchange(membership_, latest) != latest) {
      if (!list_is_stale_) unsettled_since_ = now();
      changed_at_ = now();
      list_is_stale_ = true;
    }
    const Seconds routine =
        kMostBetweenScans * std::max(1.0, double(cluster_map->workers().size()) / kWorkersPerRoutineScan);
    const bool is_due = !listed_at_ || now() - *listed_at_ > (list_is_stale_ ? kLeastBetweenScans : routine);
    if (is_due && has_settled(*cluster_map)) list_watched_buckets(*cluster_map);
    for (const std::string& bucket : std::exchange(alerted_, {})) {
      WatchedBucket& watched = watched_buckets_[bucket];
      watched.due = std::min(watched.due.value_or(Instant::max()), std::max(now(), watched.deaf_until));
    }
    review_hold(*cluster_map);

    std::vector<std::string> due;
    for (const auto& [bucket, watched] : watched_buckets_) {
      if (watched.due && *watched.due <= now()) due.push_back(bucket);
    }
    if (due.empty()) continue;
    if (std::ssize(due) >= kLeastAtAGlance) {
      std::ignore = for_each_index(ceil_div(std::ssize(due), kMostAtAGlance), kBucketsAtOnce, [&](Index i) {
        const auto rest = std::span(due).subspan(i * kMostAtAGlance);
        pass_the_healthy(rest.first(std::min(kMostAtAGlance, std::ssize(rest))));
      });
      std::erase_if(due, [&](const std::string& bucket) { return !watched_buckets_.at(bucket).due; });
    }
    round_began_ = now();
    // A worker that has just started knows only itself, and takes every bucket for its own.
    const auto has_grown = [&] {
      return peers_.cluster_map()->workers().size() > cluster_map->workers().size();
    };
    std::ignore = for_each_index(std::ssize(due), kBucketsAtOnce, [&](Index i) {
      if (!has_grown()) inspect(due[i], watched_buckets_.at(due[i]));
    });
  }
}

void RepairScanner::list_watched_buckets(const ClusterMap& cluster_map) {
  listed_at_ = now();
  list_is_stale_ = false;
  const std::vector<Member> all = repair_scanners(cluster_map);
  const auto self = std::ranges::find(all, peers_.self().name, &Member::name);
  if (self == all.end()) {
    all_listed_in_.reset();
    protection_checker_.forget_all_but({});
    return watched_buckets_.clear();
  }

  pb::StoreList request;
  request.set_shard(self - all.begin());
  request.set_shards(std::ssize(all));
  const std::vector<Member> live = cluster_map.live();
  const Listing listing = list_buckets(peers_, live, request);
  if (2 * std::ssize(listing.answered) <= std::ssize(live)) list_is_stale_ = true;
  std::erase_if(watched_buckets_,
                [&](const auto& watched) { return !listing.buckets.contains(watched.first); });
  protection_checker_.forget_all_but(listing.buckets);
  for (const std::string& bucket : listing.buckets) {
    WatchedBucket& watched = watched_buckets_[bucket];
    watched.due = now();
    watched.counts = true;
    watched.trim_due = changed_at_ + kTrimAfter, watched.trim_passes = 0;
  }
  const bool has_all = is_conclusive(std::ssize(listing.answered), cluster_map);
  all_listed_in_ = has_all ? std::optional(cluster_map.membership_hash()) : std::nullopt;
}

// The voters are asked only while some repair waits, and a worker is away.
void RepairScanner::review_hold(const ClusterMap& cluster_map) {
  const auto waits = [](const auto& entry) { return entry.second.is_held || !entry.second.wants.empty(); };
  const bool matters = !std::ranges::all_of(cluster_map.workers(), &Member::live) &&
                       std::ranges::any_of(watched_buckets_, waits);
  const std::vector<std::string> latest = matters ? ask_who_is_excused(rpc_) : std::vector<std::string>();
  if (std::exchange(excused_, latest) == latest) return;
  for (auto& [bucket, watched] : watched_buckets_) {
    if (watched.is_held) watched.due = now();
  }
}

void RepairScanner::pass_the_healthy(std::span<const std::string> buckets) {
  const Instant began = now();
  const std::vector<Inventory> all = glance_at(peers_, buckets);
  for (std::size_t i = 0; i < buckets.size(); ++i) {
    const Inventory& found = all[i];
    const ClusterMap& cluster_map = *found.cluster_map;
    const auto is_healthy = [&](const auto& block) {
      const BlockHealth& health = block.second;
      return health.is_readable() && !health.needs_repair(cluster_map, Purpose::repair) &&
             health.has_its_copies(cluster_map, Purpose::copies) && !has_surplus(health, cluster_map);
    };
    if (found.block_health.empty() || !shows_all_protected(found, Purpose::put) ||
        !std::ranges::all_of(found.block_health, is_healthy))
      continue;
    probe("store.passed_at_a_glance");
    protection_checker_.note(buckets[i], found, began);
    watched_buckets_.at(buckets[i]) = {.safe_in = cluster_map.membership_hash(), .counts = true};
  }
}

void RepairScanner::inspect(const std::string& bucket, WatchedBucket& watched) {
  watched.due.reset();
  watched.is_held = false;
  const auto retention = retention_(bucket, Retention::held_cache);
  watched.is_cache = retention && retention.value() == Retention::cache;
  const bool only_copies = retention && retention.value() != Retention::keep;
  if (retention && retention.value() == Retention::drop) {
    watched = {};
    return protection_checker_.forget(bucket);
  }
  const Instant began = now();
  const Inventory found = take_inventory(peers_, bucket, {.wait = Peers::Wait::for_failure_timeout});
  protection_checker_.note(bucket, found, began, only_copies ? retention.value() : Retention::keep);
  const double work = double(found.block_health.size() * found.answered.size());
  watched.deaf_until = now() + std::min(kRetryAfter, kDeafPerBlockAndWorker * work);
  Purpose purpose = only_copies ? Purpose::copies : Purpose::repair;
  std::vector<BlockId> wanting =
      watched.is_cache ? cache_keeper_.blocks_to_copy(found) : needing_repair(found, purpose);
  // Repair spreads copies over all workers, so one full disk stops it. The last copies must move all the
  // same.
  const Status rescued = watched.is_cache && wanting.empty()
                             ? cache_keeper_.copy_away({}, cache_keeper_.held_only_by({}, bucket, found))
                             : Status();
  if (!rescued) watched.obstacle = rescued.error().message, watched.due = now() + kPutGrace;
  const bool is_safe =
      watched.is_cache
          ? wanting.empty() && rescued && is_conclusive(std::ssize(found.answered), *found.cluster_map)
          : shows_all_protected(found, only_copies ? Purpose::copies : Purpose::put);
  if (is_safe) watched.obstacle.clear();
  watched.safe_in = is_safe ? std::optional(found.cluster_map->membership_hash()) : std::nullopt;
  watched.counts = true;
  if (std::ssize(found.answered) < std::ssize(found.cluster_map->live())) watched.due = now() + kAbsenceGrace;
  // Those of a matrix that is not acknowledged yet must not slow its solve.
  if (only_copies && !watched.is_cache && !wanting.empty()) {
    wanting = copy_sender_.order(wanting, found, CopySender::Haste::none);
    watched.due = now() + kRetryAfter;
  }
  const bool is_like_cache =
      watched.is_cache || (retention && retention.value() == Retention::held_cache && wanting.empty());
  if (is_like_cache && wanting.empty())
    wanting = cache_keeper_.blocks_for_parity(bucket, found), purpose = Purpose::repair;
  // A job that is not acknowledged yet has nothing but its two copies.
  if (!only_copies || is_like_cache) watched.is_held = hold_off(wanting, found, excused_, is_like_cache);
  if (is_like_cache && !wanting.empty()) watched.is_cache = true;  // so it takes its turn as one
  std::vector<BlockId> overdue = review(found, wanting, watched, purpose);
  if (retention && !only_copies && wanting.empty() && !watched.is_held) trim(found, watched);
  if (overdue.empty()) return;
  if (watched.is_cache && caches_must_wait()) return void(watched.due = now() + kTimeForCaches);

  // The weakest first, and only so many that the next failure is soon taken into account.
  std::ranges::stable_sort(overdue, {},
                           [&](const BlockId& id) { return found.block_health.at(id).tolerance(); });
  overdue.resize(std::min(overdue.size(), kRepairsPerWorker * found.cluster_map->workers().size()));
  const Redundancy redundancy = purpose == Purpose::copies ? Redundancy::two_copies : Redundancy::full;
  Bytes sent = 0;
  if (const Status repaired =
          repairer_.repair_all(overdue, found, Repairer::Pace::throttled, redundancy, sent);
      !repaired) {
    probe("store.repair_failed");
    watched.obstacle =
        fmt::format("{} cannot be copied: {}", describe_bucket(bucket), repaired.error().message);
  }
  for (const BlockId& id : overdue) watched.wants.at(id).tried_at = now();
  watched.due = now() + kTick;
}

void RepairScanner::trim(const Inventory& found, WatchedBucket& watched) {
  const auto has_more = [&](const auto& block) { return has_surplus(block.second, *found.cluster_map); };
  if (!watched.trim_due || watched.trim_passes == kMostTrimPasses ||
      std::ranges::none_of(found.block_health, has_more))
    return watched.trim_due.reset();
  if (*watched.trim_due > now())
    return void(watched.due = std::min(watched.due.value_or(Instant::max()), *watched.trim_due));

  std::vector<BlockId> blocks;
  const Index workers = found.cluster_map->width();
  auto next = found.block_health.upper_bound(watched.trimmed_to);
  for (Bytes size = 0; next != found.block_health.end() && size < workers * kTrimmedPerWorker &&
                       blocks.size() < workers * kRepairsPerWorker;
       ++next) {
    if (has_more(*next))
      blocks.push_back(watched.trimmed_to = next->first), size += next->second.block_size();
  }
  if (!trim_all(peers_, blocks, found)) probe("store.trim_failed");
  if (next == found.block_health.end())
    watched.trimmed_to = {}, watched.trim_due = now() + kTrimAfter, ++watched.trim_passes;
  watched.due = now();
}

bool RepairScanner::caches_must_wait() const {
  const auto is_untried = [](const auto& want) { return !want.second.tried_at; };
  return now() - round_began_ > kTimeForCaches ||
         std::ranges::any_of(watched_buckets_, [&](const auto& entry) {
           return !entry.second.is_cache && std::ranges::any_of(entry.second.wants, is_untried);
         });
}

std::vector<BlockId> RepairScanner::review(const Inventory& found, const std::vector<BlockId>& wanting,
                                           WatchedBucket& watched, Purpose purpose) {
  const Seconds grace =
      std::ssize(found.answered) == std::ssize(found.cluster_map->workers()) ? kPutGrace : kAbsenceGrace;
  std::map<BlockId, Want> earlier = std::exchange(watched.wants, {});
  std::vector<BlockId> overdue;
  for (const BlockId& id : wanting) {
    const BlockHealth& health = found.block_health.at(id);
    const Want want = watched.wants[id] = earlier.try_emplace(id, Want{now()}).first->second;
    Instant due = want.since + grace;
    // Slack may be out of reach for long, as when a disk is full.
    const Seconds pause = health.is_protected(*found.cluster_map, purpose) ? kMostBetweenScans : kRetryAfter;
    if (want.tried_at) due = std::max(due, *want.tried_at + pause);
    if (due <= now()) overdue.push_back(id);
    watched.due = std::min(watched.due.value_or(due), due);
  }
  return overdue;
}

Status scanners_find_drained(Peers& peers, const ClusterMap& cluster_map) {
  const std::vector<Member> all = repair_scanners(cluster_map);
  pb::StoreAskDrained ask;
  ask.set_membership(cluster_map.membership_hash());
  const auto replies = peers.ask<pb::StoreDrained>(all, ask, Peers::Wait::unless_silent);
  bool is_drained = !all.empty() && replies.size() == all.size();
  for (const auto& [scanner, reply] : replies) {
    if (!reply.obstacle().empty()) return Error{Code::unavailable, reply.obstacle()};
    is_drained &= reply.drained();
  }
  return is_drained ? Status() : error(Code::unavailable, "its blocks are not all protected without it yet");
}

Protection ask_repair_scanners(Peers& peers, const std::vector<pb::StoreRequired>& required,
                               RollCall roll_call) {
  const auto cluster_map = peers.cluster_map();
  const std::vector<Member> all = repair_scanners(*cluster_map);
  if (all.empty()) return {.wanted_tolerance = cluster_map->wanted_tolerance()};
  pb::StoreAskProtection common;
  common.set_membership(cluster_map->membership_hash());
  if (roll_call == RollCall::call && !required.empty()) call_roll(peers, *cluster_map, common);
  std::vector<pb::StoreAskProtection> asks(all.size(), common);
  for (const pb::StoreRequired& blocks : required)
    *asks[shard_of(blocks.bucket(), std::ssize(all))].add_required() = blocks;
  pb::StoreProtection sum;
  sum.set_complete(true);
  for_each_index(std::ssize(all), std::ssize(all), [&](Index i) {
    const auto reply = peers.ask<pb::StoreProtection>({all[i]}, asks[i], Peers::Wait::unless_silent);
    add_to(sum, reply.empty() ? pb::StoreProtection() : reply.begin()->second);
  }).value();
  if (!sum.has_tolerance()) sum.set_wanted_tolerance(cluster_map->wanted_tolerance());
  // Of blocks that nobody has looked at, nothing can be promised.
  if (!sum.has_tolerance() && sum.complete()) sum.set_tolerance(sum.wanted_tolerance());
  return {.blocks = sum.blocks(),
          .under_protected = sum.under_protected(),
          .unreadable = sum.unreadable(),
          .tolerance = sum.tolerance(),
          .wanted_tolerance = sum.wanted_tolerance(),
          .complete = sum.complete(),
          .weak_caches = sum.weak_caches()};
}

}  // namespace farsolve::store
