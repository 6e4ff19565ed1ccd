#include "store/repair/change_notifier.hpp"

#include <algorithm>

#include "store/remote/bucket_shards.hpp"

namespace farsolve::store {
namespace {

constexpr Seconds kTick{1};
// A bucket that is being written is looked at when that has stopped for this long.
constexpr Seconds kQuiet{3};

}  // namespace

ChangeNotifier::ChangeNotifier(Runtime& runtime, Peers& peers, LocalStore& local_store)
    : peers_(peers), local_store_(local_store), scope_(runtime) {
  for (const std::string& bucket : local_store.buckets())
    pieces_told_[bucket] = local_store.state(bucket)->pieces;
  scope_.spawn([this] { watch(); });
}

void ChangeNotifier::watch() {
  for (;;) {
    sleep_for(kTick);
    const std::set<std::string> changed = take_changes();
    if (changed.empty()) continue;
    pb::StoreAlert alert;
    alert.mutable_buckets()->Assign(changed.begin(), changed.end());
    raise(alert);
  }
}

void ChangeNotifier::raise(const pb::StoreAlert& alert) {
  for (std::set<std::string> told;; sleep_for(kTick)) {
    const auto cluster_map = peers_.cluster_map();
    const std::vector<Member> all = repair_scanners(*cluster_map);
    std::vector<Member> untold;
    std::ranges::copy_if(all, std::back_inserter(untold), [&](const Member& repair_scanner) {
      const auto is_its_ward = [&](const std::string& bucket) {
        return is_scanned_by(repair_scanner.name, bucket, all);
      };
      return !told.contains(repair_scanner.name) && std::ranges::any_of(alert.buckets(), is_its_ward);
    });
    const auto replies = peers_.ask<pb::StoreDone>(untold, alert, Peers::Wait::unless_silent);
    for (const auto& [repair_scanner, reply] : replies) told.insert(repair_scanner);
    if (replies.size() == untold.size()) return;
  }
}

std::set<std::string> ChangeNotifier::take_changes() {
  std::set<std::string> changed = local_store_.take_damaged();
  std::erase_if(*touched_, [&](const std::string& bucket) {
    const auto state = local_store_.state(bucket);
    if (!state) {
      if (pieces_told_.erase(bucket) > 0) changed.insert(bucket);
      return true;
    }
    Index& told = pieces_told_[bucket];
    if (told == state->pieces) return true;
    if (now() - state->touched_at < kQuiet) return false;
    told = state->pieces;
    changed.insert(bucket);
    return true;
  });
  return changed;
}

}  // namespace farsolve::store
