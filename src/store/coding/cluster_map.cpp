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

  std::set<std::string> sites;
  for (Index position = 0; position < std::ssize(dealt); ++position) {
    const Member& worker = workers_[dealt[position]];
    numbers_[dealt[position]] = int(position % kCodeWidth);
    if (worker.draining) continue;
    ++staying_;
    sites.insert(worker.site);
    if (worker.live) ring_.push_back(&worker);
  }
  spans_sites_ = sites.size() > 1;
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
    hash = checksum(worker.name, 5 * hash + 2 * worker.live + worker.draining);
  return hash;
}

int ClusterMap::usual_number(const Member& worker) const { return numbers_[&worker - workers_.data()]; }

Index ClusterMap::width() const { return std::min<Index>(std::ssize(ring_), kCodeWidth); }

// Draining workers count until they are removed, unless so many drain that they could then never leave.
Index ClusterMap::wanted_tolerance() const {
  return std::min(minority_of(std::ssize(workers_)), affordable_on(staying_));
}

Index ClusterMap::tolerance_for(Purpose purpose) const {
  if (purpose == Purpose::copies) return 0;
  return purpose == Purpose::put ? wanted_tolerance() : std::min(wanted_tolerance(), affordable_on(width()));
}

// Up to a tolerance of one, the two whole copies do it all.
Index ClusterMap::slack() const { return wanted_tolerance() < 2 ? 0 : ceil_div(width(), 32); }

}  // namespace farsolve::store
