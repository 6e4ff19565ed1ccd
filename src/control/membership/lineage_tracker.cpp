#include "control/membership/lineage_tracker.hpp"

#include <algorithm>

#include "control/etcd/keys.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

LineageTracker::LineageTracker(KeyValue& etcd, Disk& disk, WorkerRegistry& registry, std::string self,
                               const Settings& settings)
    : registry_(registry),
      self_(std::move(self)),
      lineage_(etcd, disk),
      memory_(disk),
      failure_timeout_(settings.failure_timeout_s),
      founding_workers_(settings.founding_workers) {}

void LineageTracker::observe(const Entry& lineage, Term term) {
  // An election may have undone the latest changes, and their revisions are then used again.
  if (std::exchange(term_, term) != term) registry_.forget();
  follow(lineage, founding_workers_ == 1);
}

void LineageTracker::found_if_certain() {
  if (etcd_id_.empty() && founding_workers_ > 0 && workers_missing() <= 0) follow({}, true);
}

Index LineageTracker::founders_missing() const {
  return etcd_id_.empty() ? std::max<Index>(1, workers_missing()) : 0;
}

// Most workers have their disks, and one of those would have reported an earlier etcd before it joined.
Index LineageTracker::workers_missing() const {
  return founding_workers_ - std::ranges::count(registry_.workers(), true, &Member::live);
}

void LineageTracker::follow(const Entry& seen, bool may_found) {
  const std::string remembered = lineage_.remembered();
  if (remembered.empty()) newcomer_until_ = now() + failure_timeout_;
  Overlooked overlooked = lineage_.was_overlooked(seen, self_);
  if (std::exchange(has_room_, false) && overlooked == Overlooked::and_removed) overlooked = Overlooked::yes;
  has_yet_to_report_ = overlooked == Overlooked::and_removed;
  // First, so that whoever sees that etcd awaits recovery also sees whom to wait for.
  const bool restores =
      overlooked == Overlooked::yes || (!remembered.empty() && !accounts_for(seen, remembered) &&
                                        (etcd_id_.empty() || etcd_id_ != decode<pb::Lineage>(seen).id()));
  if (restores) registry_.restore(memory_.recall());
  const Entry settled = lineage_.settle(seen, may_found ? std::optional(term_) : std::nullopt, overlooked);
  recovering_ = awaits_recovery(settled);
  const std::string etcd_id = decode<pb::Lineage>(settled).id();
  if (std::exchange(etcd_id_, etcd_id) != etcd_id || etcd_id.empty()) registry_.forget();
  if (restores) registry_.read_all();
}

void LineageTracker::remember_registry(Seconds interval, const std::function<bool()>& in_doubt) {
  for (Index kept = -1;; sleep_for(interval)) {
    const Index version = registry_.version();
    if (kept != version && (recovering_ || !in_doubt()) && memory_.keep(registry_.workers())) kept = version;
  }
}

}  // namespace farsolve::control
