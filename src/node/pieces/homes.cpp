#include "node/pieces/homes.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "core/digest.hpp"
#include "core/error.hpp"

namespace farsolve::node {
namespace {

// A stand-in gets at most one part in so many more than the others.
constexpr Index kRoundsWithStandIns = 16;

constexpr Index kMostWeight = 8;
// A home copy lies beside second copies, parity and other matrices on the disk, and beside factors in memory.
constexpr Index kDiskPerShare = 4, kMemoryPerShare = 2;

// A worker reads so much in a third of a second. See journal/1706.
constexpr Bytes kWorthAWorker = 512 * kMiB;
constexpr Index kFewestTakers = 64;
// The ledger counts on even disks, so an uneven share must be a small part of one.
constexpr Index kDiskPerUnevenShare = 32;

// How many parts each worker gets in a round.
std::vector<Index> weights_of(const std::vector<Member>& workers, Bytes matrix_size) {
  const Index fewest = std::max<Index>(1, std::ranges::min(workers, {}, &Member::threads).threads);
  std::vector<Index> weights;
  for (const Member& worker : workers)
    weights.push_back(std::clamp<Index>(worker.threads / fewest, 1, kMostWeight));
  for (bool lowered = true; std::exchange(lowered, false);) {
    const Bytes each = matrix_size / std::reduce(weights.begin(), weights.end());
    for (std::size_t i = 0; i < workers.size(); ++i) {
      const Bytes room = std::min(workers[i].disk_total / kDiskPerShare, workers[i].memory / kMemoryPerShare);
      if (weights[i] > 1 && weights[i] * each > room) --weights[i], lowered = true;
    }
  }
  return weights;
}

std::vector<Index> round_the_sites(const std::vector<Member>& workers, const std::vector<Index>& weights) {
  std::map<std::string, Index> site_size, dealt;
  for (const Member& worker : workers) ++site_size[worker.site];
  // Each site's workers are spaced evenly over the unit interval, and so are each worker's turns.
  std::vector<std::tuple<double, std::string_view, Index>> turns;
  for (Index i = 0; i < std::ssize(workers); ++i) {
    const std::string& site = workers[i].site;
    const double place = (double(dealt[site]++) + 0.5) / double(site_size[site]);
    for (Index turn = 0; turn < weights[i]; ++turn)
      turns.emplace_back((double(turn) + place) / double(weights[i]), site, i);
  }
  std::ranges::sort(turns);
  std::vector<Index> homes;
  for (const auto& [place, site, worker] : turns) homes.push_back(worker);
  return homes;
}

}  // namespace

std::vector<Member> takers(const Directory& directory) {
  std::vector<Member> workers = sparing_voters(directory.workers());
  std::erase_if(workers, [](const Member& worker) { return !worker.live || worker.draining; });
  if (workers.empty()) throw Failure(error(Code::unavailable, "no worker is taking jobs"));
  return workers;
}

std::vector<Index> deal_homes(std::vector<Member> workers, const MatrixParts& parts) {
  workers = sparing_voters(std::move(workers));
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  std::vector<Index> among_takers;
  Index live = 0;
  for (const Member& worker : workers) among_takers.push_back(worker.live ? live++ : -1);
  require(live > 0, "some worker takes parts");
  const std::vector<Index> order = round_the_sites(workers, weights_of(workers, parts.n * parts.row_size()));
  std::vector<Index> stand_ins, homes;
  for (const Index worker : order) {
    if (workers[worker].live) stand_ins.push_back(among_takers[worker]);
  }
  for (Index round = 0, turn = 0; round < (live == std::ssize(workers) ? 1 : kRoundsWithStandIns); ++round) {
    for (const Index worker : order)
      homes.push_back(workers[worker].live ? among_takers[worker] : stand_ins[turn++ % stand_ins.size()]);
  }
  return homes;
}

std::vector<Index> few_takers(const std::vector<Member>& takers, const MatrixParts& parts,
                              const std::string& job_id) {
  Bytes share = kWorthAWorker;
  std::map<std::string_view, Index> on_host;
  std::map<std::string_view, std::vector<std::tuple<Index, std::uint64_t, Index>>> sites;
  for (Index i = 0; i < std::ssize(takers); ++i) {
    share = std::min({share, takers[i].memory / kMemoryPerShare, takers[i].disk_free / kDiskPerUnevenShare});
    sites[takers[i].site].emplace_back(0, checksum(sha256(job_id + " " + takers[i].name)), i);
  }
  const Index wanted =
      std::max(kFewestTakers, ceil_div(parts.n * parts.row_size(), std::max<Bytes>(1, share)));
  std::vector<Index> few;
  for (auto& [site, draws] : sites) {
    std::ranges::sort(draws);
    for (auto& [before_it, lot, taker] : draws) {
      const std::string_view address = takers[taker].address;
      before_it = on_host[address.substr(0, address.rfind(':'))]++;
    }
    std::ranges::sort(draws);
    draws.resize(ceil_div(std::min(wanted, std::ssize(takers)) * std::ssize(draws), std::ssize(takers)));
    for (const auto& [before_it, lot, taker] : draws) few.push_back(taker);
  }
  std::ranges::sort(few);
  return few;
}

std::vector<Index> deal_homes_among(const std::vector<Index>& few, const std::vector<Member>& takers,
                                    const MatrixParts& parts) {
  std::vector<Member> workers;
  for (const Index taker : few) workers.push_back(takers[taker]);
  std::vector<Index> homes = round_the_sites(workers, weights_of(workers, parts.n * parts.row_size()));
  for (Index& home : homes) home = few[home];
  return homes;
}

// Half of what is free, since the parity and the other uploads' claims count on even disks.
std::map<std::string, Index> room_of_sites(const std::vector<Index>& few, const std::vector<Member>& takers,
                                           const MatrixParts& parts) {
  std::map<std::string, Index> room;
  for (const Index taker : few) room[takers[taker].site] += takers[taker].disk_free / 2 / parts.size(0);
  return room;
}

}  // namespace farsolve::node
