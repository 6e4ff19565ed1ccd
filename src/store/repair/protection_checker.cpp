#include "store/repair/protection_checker.hpp"

#include <algorithm>

#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "store/coding/block_name.hpp"
#include "store/repair/trimmer.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kTimeout{1};
// A bucket of which no piece answers is on nobody's list, so repair does not look at it again.
constexpr Seconds kLookAgainAfter{30};
// A cut can come and go without any worker being listed as down.
constexpr Seconds kSilenceIsBelieved{2};
constexpr std::size_t kMostUnderway = 128;
constexpr Index kBucketsPerRound = 64, kRoundsAtOnce = 4;

bool is_of_matrix(const std::string& bucket) {
  const auto name = parse_bucket_name(bucket);
  return name && (name->kind == "matrix" || name->kind == "manifest" || name->kind == "patch");
}

bool is_cache(const pb::StoreRequired& required) {
  return required.count() == 0 && is_of_matrix(required.bucket());
}

bool is_replaceable(const pb::StoreRequired& required) {
  return required.count() == 0 && !is_cache(required);
}

bool is_weak(const pb::StoreProtection& protection) {
  return protection.under_protected() > 0 ||
         (protection.has_tolerance() && protection.tolerance() < protection.wanted_tolerance());
}

bool is_wanting(const pb::StoreProtection& protection) {
  return protection.unreadable() + protection.under_protected() > 0;
}

void count_block(pb::StoreProtection& sum, Index tolerance, bool is_protected) {
  if (!sum.has_tolerance() || tolerance < sum.tolerance()) sum.set_tolerance(tolerance);
  sum.set_blocks(sum.blocks() + 1);
  sum.set_under_protected(sum.under_protected() + !is_protected);
}

}  // namespace

void add_to(pb::StoreProtection& sum, const pb::StoreProtection& part) {
  sum.set_blocks(sum.blocks() + part.blocks());
  sum.set_under_protected(sum.under_protected() + part.under_protected());
  sum.set_unreadable(sum.unreadable() + part.unreadable());
  sum.set_weak_caches(sum.weak_caches() + part.weak_caches());
  sum.set_complete(sum.complete() && part.complete());
  sum.set_wanted_tolerance(std::max(sum.wanted_tolerance(), part.wanted_tolerance()));
  if (part.has_tolerance() && (!sum.has_tolerance() || part.tolerance() < sum.tolerance())) {
    sum.set_tolerance(part.tolerance());
  }
}

ProtectionChecker::ProtectionChecker(Runtime& runtime, Peers& peers, const CacheKeeper& cache_keeper,
                                     AskRetention retention, ReadBlob read_blob, AskForRepair ask_for_repair)
    : peers_(peers),
      cache_keeper_(cache_keeper),
      retention_(std::move(retention)),
      read_blob_(std::move(read_blob)),
      ask_for_repair_(std::move(ask_for_repair)),
      scope_(runtime) {}

pb::StoreProtection ProtectionChecker::assess(const pb::StoreAskProtection& ask) {
  // One of the two has yet to hear of a change, and the roll call may have left out a worker that we count.
  if (ask.membership() != peers_.cluster_map()->membership_hash()) return {};
  for (const auto& [worker, mark] : ask.marks()) note_mark(worker, mark);
  bool awaits_inventory = false;
  std::vector<std::string> in_bulk;
  for (const pb::StoreRequired& required : ask.required()) {
    Bucket& bucket = buckets_[required.bucket()];
    const std::string latest = required.SerializeAsString();
    if (std::exchange(bucket.required, latest) != latest) bucket.required_since = now();
    const pb::StoreProtection known = verdict(required, ask);
    awaits_inventory |= !known.complete();
    if (is_replaceable(required)) {
      if (!known.complete()) in_bulk.push_back(required.bucket());
    } else if (!known.complete() ||
               ((known.unreadable() > 0 || bucket.finding->retention == Retention::keep_copies) &&
                now() - bucket.finding->began > kLookAgainAfter)) {
      take_inventory_soon(required);
      // Evicted caches can be thousands, and no scanner comes across them.
      const bool may_be_evicted = is_cache(required) && (!bucket.finding || bucket.finding->readable.empty());
      if (may_be_evicted && !known.complete() && !underway_.contains(required.bucket()))
        in_bulk.push_back(required.bucket());
    }
  }
  take_inventories_soon(std::move(in_bulk));
  if (awaits_inventory)
    inventory_taken_.wait_for(kTimeout, [&] { return underway_.empty() && !many_underway_; });
  const auto is_weak_cache = [&](const pb::StoreRequired& required) {
    return is_cache(required) && is_weak(verdict(required, ask));
  };
  const Bytes room = std::ranges::any_of(ask.required(), is_weak_cache) ? cache_keeper_.room_to_spare()
                                                                        : std::numeric_limits<Bytes>::max();

  // A report that was slow to arrive may have brought back an older mark.
  for (const auto& [worker, mark] : ask.marks()) note_mark(worker, mark);
  pb::StoreProtection sum;
  sum.set_complete(true);
  for (const pb::StoreRequired& required : ask.required()) {
    const pb::StoreProtection part = verdict(required, ask);
    if (is_cache(required) && is_weak(part)) {
      const Finding& finding = *buckets_.at(required.bucket()).finding;
      if (finding.retention == Retention::keep_copies || (part.complete() && room < finding.room_to_repair)) {
        sum.set_weak_caches(sum.weak_caches() + 1);
        sum.set_complete(sum.complete() && part.complete());
        continue;
      }
      // There may have been no room at the scanner's last look.
      if (part.under_protected() > 0) ask_for_repair_(required.bucket());
    }
    add_to(sum, part);
  }
  return sum;
}

pb::StoreProtection ProtectionChecker::verdict(const pb::StoreRequired& required,
                                               const pb::StoreAskProtection& ask) const {
  const auto known = buckets_.find(required.bucket());
  if (known == buckets_.end() || !known->second.finding) return {};
  const Bucket& bucket = known->second;
  const Finding& finding = *bucket.finding;
  if (!is_cache(required) && finding.retention != Retention::keep) return {};
  pb::StoreProtection result = is_cache(required) ? count_cache(finding) : compare(required, bucket);
  // What an earlier inventory missed may not have been put yet.
  if (is_wanting(result) && finding.began < bucket.required_since) return {};
  const bool may_have_healed =
      is_wanting(result) && !finding.unanswered.empty() && now() - finding.ended > kSilenceIsBelieved;
  // A worker that has fallen silent since may have lost its disk. It was worth one at most.
  const Index doubtful = std::ranges::count_if(
      ask.silent(), [&](const std::string& worker) { return !finding.unanswered.contains(worker); });
  const bool can_spare_them = doubtful == 0 || result.tolerance() - doubtful >= finding.wanted_tolerance;
  if (result.has_tolerance()) result.set_tolerance(std::max<Index>(0, result.tolerance() - doubtful));
  result.set_complete(finding.membership == ask.membership() && finding.marks_version == marks_version_ &&
                      can_spare_them && !may_have_healed && (bucket.manifest || !required.has_manifest()));
  return result;
}

void ProtectionChecker::note_mark(const std::string& worker, std::uint64_t mark) {
  if (std::exchange(marks_.try_emplace(worker, mark).first->second, mark) != mark) ++marks_version_;
}

pb::StoreProtection ProtectionChecker::compare(const pb::StoreRequired& required, const Bucket& bucket) {
  const auto is_meant = [&](Index place, std::uint64_t digest) {
    if (place < required.digests_size()) return digest == checksum(required.digests(int(place)));
    return !bucket.manifest || place >= std::ssize(*bucket.manifest) || digest == (*bucket.manifest)[place];
  };
  const Index count = is_replaceable(required) ? 1 : required.count();
  std::vector<const Block*> best;  // of each index
  for (const Block& block : bucket.finding->readable) {
    const Index place = block.index - required.first();
    if (place < 0 || place >= count || !is_meant(place, block.digest)) continue;
    if (best.empty() || best.back()->index != block.index) best.push_back(&block);
    if (block.tolerance > best.back()->tolerance) best.back() = &block;
  }
  pb::StoreProtection result;
  result.set_wanted_tolerance(bucket.finding->wanted_tolerance);
  for (const Block* block : best) count_block(result, block->tolerance, block->is_protected);
  // No worker's absence can make it more lost than it is.
  if (is_replaceable(required) && best.empty()) result.set_blocks(1), result.set_under_protected(1);
  result.set_unreadable(std::max<Index>(0, count - result.blocks()));
  if (result.unreadable() > 0) result.set_tolerance(0);
  for (const Block& block : bucket.finding->readable) {
    if (required.has_also_index() && block.index == required.also_index())
      count_block(result, block.tolerance, block.is_protected);
  }
  return result;
}

// Only the blocks that repair will mend add to the counts. To it, absent workers are a part of the minority.
pb::StoreProtection ProtectionChecker::count_cache(const Finding& finding) {
  pb::StoreProtection result;
  result.set_wanted_tolerance(finding.wanted_tolerance);
  if (finding.retention == Retention::drop) return result;
  for (const Block& block : finding.readable) {
    count_block(result, block.tolerance,
                finding.absent == 0 ? block.is_protected
                                    : block.tolerance + finding.absent >= finding.wanted_tolerance);
  }
  result.set_blocks(result.under_protected());
  return result;
}

void ProtectionChecker::take_inventory_soon(const pb::StoreRequired& required) {
  if (underway_.size() >= kMostUnderway || !underway_.insert(required.bucket()).second) return;
  scope_.spawn([this, required] {
    const auto turn = turns_.acquire();
    std::ignore = capture([&] { take_inventory_now(required); });  // the next question tries again
    underway_.erase(required.bucket());
    inventory_taken_.notify();
  });
}

void ProtectionChecker::take_inventory_now(const pb::StoreRequired& required) {
  probe("store.inventory_on_demand");
  const std::string& name = required.bucket();
  const Instant began = now();
  std::vector<std::uint64_t> manifest;
  const auto read_manifest = [&] {
    if (!required.has_manifest()) return;
    const auto bytes = read_blob_(required.manifest());
    if (!bytes) return;
    for (const Digest& digest : digests_in(bytes->view())) manifest.push_back(checksum(digest));
  };
  Inventory found;
  side_by_side(read_manifest,
               [&] { found = take_inventory(peers_, name, {.wait = Peers::Wait::for_failure_timeout}); });
  // The job may have ended since the asker looked.
  const Retention retention = retention_(name, Retention::held_cache).value();
  if (is_cache(required)) return note(name, found, began, retention);
  if (retention != Retention::keep) return forget(name);
  if (!manifest.empty() || !buckets_[name].manifest) buckets_[name].manifest = std::move(manifest);
  note(name, found, began);
}

void ProtectionChecker::take_inventories_soon(std::vector<std::string> buckets) {
  if (buckets.empty() || std::exchange(many_underway_, true)) return;
  scope_.spawn([this, buckets = std::move(buckets)] {
    // The next question tries again.
    std::ignore =
        for_each_index(ceil_div(std::ssize(buckets), kBucketsPerRound), kRoundsAtOnce, [&](Index round) {
          const auto rest = std::span(buckets).subspan(round * kBucketsPerRound);
          const auto some = rest.first(std::min(kBucketsPerRound, std::ssize(rest)));
          const Instant began = now();
          const std::vector<Inventory> found =
              take_inventories(peers_, some, Peers::Wait::for_failure_timeout);
          for (std::size_t i = 0; i < some.size(); ++i) {
            // What is left of a cache counts by its retention, which is not asked for here.
            if (!is_of_matrix(some[i]))
              note(some[i], found[i], began);
            else if (found[i].block_health.empty())
              note(some[i], found[i], began, Retention::cache);
          }
        });
    many_underway_ = false;
    inventory_taken_.notify();
  });
}

void ProtectionChecker::note(const std::string& bucket, const Inventory& found, Instant began,
                             Retention retention) {
  std::optional<Finding>& finding = buckets_[bucket].finding;
  if (finding && finding->began > began) return;
  for (const auto& [worker, mark] : found.marks) note_mark(worker, mark);
  std::set<std::string> unanswered;
  for (const Member& worker : found.cluster_map->workers()) {
    if (worker.live && !found.answered.contains(worker.name)) unanswered.insert(worker.name);
  }
  finding = Finding{began,
                    now(),
                    std::move(unanswered),
                    found.cluster_map->membership_hash(),
                    marks_version_,
                    found.cluster_map->wanted_tolerance(),
                    {},
                    retention,
                    std::ssize(found.cluster_map->workers()) - std::ssize(found.answered),
                    retention == Retention::drop ? 0 : CacheKeeper::room_to_repair(found)};
  for (const auto& [id, health] : found.block_health) {
    if (!health.is_readable()) continue;
    // What may be trimmed at any moment is not counted on.
    const Index tolerance =
        has_surplus(health, *found.cluster_map) ? finding->wanted_tolerance : health.tolerance();
    finding->readable.push_back({id.index, checksum(content_of(id.digest)), std::max<Index>(0, tolerance),
                                 health.is_protected(*found.cluster_map)});
  }
}

void ProtectionChecker::forget_all_but(const std::set<std::string>& buckets) {
  std::erase_if(buckets_, [&](const auto& entry) { return !buckets.contains(entry.first); });
}

}  // namespace farsolve::store
