#include "store/coding/cluster_map.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "core/digest.hpp"
#include "store/coding/erasure.hpp"

namespace farsolve::store {
namespace {

Index minority_of(Index workers) { return std::max<Index>(0, std::min<Index>(workers, kCodeWidth) - 1) / 2; }

// The tolerance of the fattest ordinary code on so many holders. Never less than a minority of them.
Index affordable_on(Index holders) { return holders - ceil_div(holders, kMostExpansion); }

}  // namespace

ClusterMap::ClusterMap(std::vector<Member> workers)
    : workers_(std::move(workers)), numbers_(workers_.size()) {
  std::map<std::string, Index> seen_in_site;
  std::vector<Index> rank_in_site;
  for (const Member& worker : workers_) rank_in_site.push_back(seen_in_site[worker.site]++);
  std::vector<Index> dealt(workers_.size());
  std::iota(dealt.begin(), dealt.end(), 0);
  std::ranges::stable_sort(dealt, {}, [&](Index i) { return rank_in_site[i]; });

  spans_sites_ = seen_in_site.size() > 1;
  if (std::ranges::any_of(workers_, &Member::draining)) keep_on_those_needed(dealt);
  for (Index position = 0; position < std::ssize(dealt); ++position) {
    const Member& worker = workers_[dealt[position]];
    numbers_[dealt[position]] = int(position % kCodeWidth);
    if (worker.live && !worker.draining) ring_.push_back(&worker);
  }
}

void ClusterMap::keep_on_those_needed(const std::vector<Index>& dealt) {
  Index holders = 0;
  std::set<std::string_view> sites;
  const auto take = [&](Member& worker) { worker.draining = false, ++holders, sites.insert(worker.site); };
  for (Member& worker : workers_) {
    if (worker.live && !worker.draining) take(worker);
  }
  for (const Index i : dealt) {
    if (workers_[i].live && sites.size() < 2 && !sites.contains(workers_[i].site)) take(workers_[i]);
  }
  for (const Index i : dealt) {
    if (workers_[i].live && workers_[i].draining && affordable_on(holders) < wanted_tolerance())
      take(workers_[i]);
  }
}

const Member* ClusterMap::find(const std::string& name) const {
  const auto found = std::ranges::lower_bound(workers_, name, {}, &Member::name);
  return found != workers_.end() && found->name == name ? &*found : nullptr;
}

std::vector<Member> ClusterMap::live() const {
  std::vector<Member> live;
  std::ranges::copy_if(workers_, std::back_inserter(live), &Member::live);
  return live;
}

std::uint64_t ClusterMap::membership_hash() const {
  std::uint64_t hash = 0;
  for (const Member& worker : workers_)
    hash = checksum(worker.name, 5 * hash + 2 * worker.live + worker.draining) + worker.disk_mark;
  return hash;
}

int ClusterMap::fragment_numbers() const {
  return int(std::clamp<Index>(std::ssize(workers_), kNarrowWidth, kCodeWidth));
}

int ClusterMap::usual_number(const Member& worker) const { return numbers_[&worker - workers_.data()]; }

Index ClusterMap::width() const { return std::min<Index>(std::ssize(ring_), kCodeWidth); }

// Draining workers count until they are removed.
Index ClusterMap::wanted_tolerance() const { return minority_of(std::ssize(workers_)); }

Index ClusterMap::tolerance_for(Purpose purpose) const {
  if (!needs_parity(purpose)) return 0;
  return purpose == Purpose::put ? wanted_tolerance() : std::min(wanted_tolerance(), affordable_on(width()));
}

// Up to a tolerance of one, the two whole copies do it all.
Index ClusterMap::slack() const { return wanted_tolerance() < 2 ? 0 : ceil_div(width(), 32); }

Status check_may_drain(const std::string& name, std::vector<Member> workers) {
  const auto leaver = std::ranges::find(workers, name, &Member::name);
  if (leaver == workers.end() || leaver->draining) return {};
  leaver->draining = true;
  const Index all = std::ssize(workers);
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  if (std::ranges::all_of(workers, [&](const Member& worker) { return worker.site == workers[0].site; })) {
    return error(Code::conflict,
                 "Worker {} cannot drain: data must be at two sites, and the workers that stay would not be. "
                 "Add a worker at another site, or undo another drain.",
                 name);
  }
  if (affordable_on(std::ssize(workers)) >= minority_of(all)) return {};
  return error(
      Code::conflict,
      "Worker {} cannot drain yet: the {} that stay could not store the data so that any {} of all {} "
      "may be lost. First stop and remove those that are drained.",
      name, workers.size(), minority_of(all), all);
}

}  // namespace farsolve::store
