#include "node/uploads/homes.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "core/error.hpp"

namespace farsolve::node {
namespace {

// A stand-in gets at most one part in so many more than the others.
constexpr Index kRoundsWithStandIns = 16;

std::vector<Index> round_the_sites(const std::vector<Member>& workers) {
  std::map<std::string, Index> site_size, dealt;
  for (const Member& worker : workers) ++site_size[worker.site];
  // Each site's workers are spaced evenly over the unit interval.
  std::vector<std::pair<double, std::string>> places;
  for (const Member& worker : workers) {
    places.emplace_back((double(dealt[worker.site]++) + 0.5) / double(site_size[worker.site]), worker.site);
  }
  std::vector<Index> homes(workers.size());
  std::iota(homes.begin(), homes.end(), 0);
  std::ranges::sort(homes, {}, [&](Index i) { return places[i]; });
  return homes;
}

}  // namespace

std::vector<Member> takers(const Directory& directory) {
  std::vector<Member> workers = directory.workers();
  std::erase_if(workers, [](const Member& worker) { return !worker.live || worker.draining; });
  if (workers.empty()) throw Failure(error(Code::unavailable, "no worker is taking jobs"));
  return workers;
}

std::vector<Index> deal_homes(std::vector<Member> workers) {
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  std::vector<Index> among_takers;
  Index live = 0;
  for (const Member& worker : workers) among_takers.push_back(worker.live ? live++ : -1);
  require(live > 0, "some worker takes parts");
  const std::vector<Index> order = round_the_sites(workers);
  std::vector<Index> stand_ins, homes;
  for (const Index worker : order) {
    if (workers[worker].live) stand_ins.push_back(among_takers[worker]);
  }
  for (Index round = 0, turn = 0; round < (live == std::ssize(workers) ? 1 : kRoundsWithStandIns); ++round) {
    for (const Index worker : order)
      homes.push_back(workers[worker].live ? among_takers[worker] : stand_ins[turn++ % live]);
  }
  return homes;
}

}  // namespace farsolve::node
