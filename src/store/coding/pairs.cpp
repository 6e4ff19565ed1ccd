#include "store/coding/pairs.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <tuple>

#include "core/digest.hpp"

namespace farsolve::store {
namespace {

// A checksum is linear, so by itself it would put the same names side by side for every bucket.
std::uint64_t lot_of(std::uint64_t bucket, std::string_view name) {
  std::uint64_t lot = bucket + checksum(name);
  for (const std::uint64_t odd : {0xbf58476d1ce4e5b9, 0x94d049bb133111eb}) lot = (lot ^ lot >> 31) * odd;
  return lot ^ lot >> 31;
}

// Each site's workers are spaced evenly over the unit interval, by lot, with one of each host first.
std::vector<Index> draw(std::string_view bucket, const std::vector<Member>& workers) {
  const std::uint64_t seed = checksum(bucket);
  const std::vector<Member> spared = sparing_voters(workers);
  std::map<std::string_view, std::vector<std::tuple<Index, std::uint64_t, Index>>> sites;
  for (Index i = 0; i < std::ssize(workers); ++i) {
    if (!spared[i].draining) sites[workers[i].site].emplace_back(0, lot_of(seed, workers[i].name), i);
  }
  std::vector<std::tuple<double, std::uint64_t, Index>> places;
  for (auto& [site, draws] : sites) {
    std::ranges::sort(draws);
    std::map<std::string_view, Index> on_host;
    for (auto& [before_it, lot, worker] : draws) {
      const std::string_view address = workers[worker].address;
      before_it = on_host[address.substr(0, address.rfind(':'))]++;
    }
    std::ranges::sort(draws);
    for (double rank = 0.5; const auto& [before_it, lot, worker] : draws)
      places.emplace_back(rank++ / double(draws.size()), lot_of(lot, site), worker);
  }
  std::ranges::sort(places);
  std::vector<Index> order;
  for (const auto& [place, lot, worker] : places) order.push_back(worker);
  return order;
}

}  // namespace

Pairs::Pairs(std::string_view bucket, const std::vector<Member>& workers) : twins_(workers.size(), -1) {
  const auto are_apart = [&](Index one, Index other) { return workers[one].site != workers[other].site; };
  std::deque<Index> single;  // all of one site
  for (const Index worker : draw(bucket, workers)) {
    if (single.empty() || !are_apart(single.front(), worker)) {
      single.push_back(worker);
      continue;
    }
    twins_[twins_[worker] = single.front()] = worker;
    order_.insert(order_.end(), {single.front(), worker});
    single.pop_front();
  }
  if (single.empty()) return;
  std::vector<Index> elsewhere;
  for (const Index worker : order_) {
    if (are_apart(worker, single.front())) elsewhere.push_back(worker);
  }
  for (Index pair = std::ssize(order_) - 2; pair >= 0 && !single.empty(); pair -= 2) {
    const Index one = order_[pair], other = order_[pair + 1], third = single.back();
    if (!are_apart(one, third) || !are_apart(other, third)) continue;
    twins_[other] = third, twins_[third] = one;
    order_.insert(order_.begin() + pair + 2, third);
    single.pop_back();
  }
  for (std::size_t turn = 0; turn < single.size() && !elsewhere.empty(); ++turn)
    twins_[single[turn]] = elsewhere[turn % elsewhere.size()];
  order_.insert(order_.end(), single.begin(), single.end());
}

std::vector<Index> Pairs::team(Index size, std::span<const Index> company) const {
  // A ring of three has the same sum at each member, and so stays together like a pair.
  const auto of_pair = [&](Index worker) {
    Index sum = company[worker];
    for (Index other = twins_[worker], more = 2; other >= 0 && other != worker && more-- > 0;
         other = twins_[other])
      sum += company[other];
    return sum;
  };
  std::vector<Index> team = order_;
  if (!company.empty()) std::ranges::stable_sort(team, {}, of_pair);
  team.resize(std::min(size, std::ssize(team)));
  const auto lacks_twin = [&](Index worker) {
    return twins_[worker] >= 0 && std::ranges::count(team, twins_[worker]) == 0;
  };
  while (!team.empty() && lacks_twin(team.back())) team.push_back(twins_[team.back()]);
  return team;
}

}  // namespace farsolve::store
