#include "node/pieces/homes.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "core/error.hpp"
#include "store/coding/pairs.hpp"

namespace farsolve::node {
namespace {

// A stand-in gets at most one part in so many more than the others.
constexpr Index kRoundsWithStandIns = 16;

constexpr Index kMostWeight = 8;
// A home copy lies beside second copies, parity and other matrices on the disk, and beside factors in memory.
constexpr Index kDiskPerShare = 4, kMemoryPerShare = 2;

// The model of a team's time, from the last byte to the answer: journal/3790. It has the work that the homes
// share, and a cost for each of them: both twins of a pair may pause in one of about ten phases.
constexpr Seconds kCpuPerRawByte{6e-9};      // ordering, compressing and refining
constexpr Seconds kCpuPerDecodedByte{7e-9};  // four times, at 600 MB/s
constexpr Seconds kCostOfWorker{0.025};
constexpr Bytes kUsualCodingGain = 4;
// A job may take so much longer for leaving workers to other jobs.
constexpr double kForFewerWorkers = 1.05;
// So many take in what 10 Gbit/s bring.
constexpr Index kSmallestTeam = 16;
// The ledger counts on even disks, so the copies of an uneven share must be a small part of one.
constexpr Index kDiskPerUnevenShare = 8;

// Of the workers. A larger team spares too few to be worth its place in the job's record.
constexpr double kNearlyAll = 0.875;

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

// Those that are down count too, or every fault would deal all parts anew.
Index size_among(const std::vector<Member>& workers, const TeamMatrix& matrix, const Settings& settings) {
  const auto takes = [](const Member& worker) { return worker.live && !worker.draining; };
  std::vector<Member> candidates = sparing_voters(workers);
  require(std::ranges::any_of(candidates, takes), "some worker takes parts");
  const Member first = *std::ranges::find_if(candidates, takes);
  std::erase_if(candidates, [](const Member& worker) { return worker.draining; });
  std::ranges::replace_if(candidates, std::not_fn(takes), first);
  return team_size(candidates, matrix, settings);
}

std::vector<std::string> unless_nearly_all(const std::set<std::string>& team,
                                           const std::vector<Member>& workers) {
  if (double(team.size()) > kNearlyAll * double(workers.size())) return {};
  return {team.begin(), team.end()};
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

TeamMatrix in_raw_parts(std::string bucket, const MatrixParts& parts) {
  const Bytes size = parts.n * parts.row_size();
  return {std::move(bucket), parts.count(), size, kCpuPerRawByte * double(size)};
}

TeamMatrix in_strips(std::string bucket, Index strips, Bytes raw_size) {
  return {std::move(bucket), strips, raw_size / kUsualCodingGain, kCpuPerDecodedByte * double(raw_size)};
}

Index team_size(const std::vector<Member>& takers, const TeamMatrix& matrix, const Settings& settings) {
  const Index all = std::ssize(takers);
  Bytes memory = takers.front().memory, disk = takers.front().disk_free;
  double threads = 0;
  for (const Member& taker : takers) {
    memory = std::min(memory, taker.memory), disk = std::min(disk, taker.disk_free);
    threads += double(taker.threads) / double(all);
  }
  const auto holders_of = [&](Bytes each) { return ceil_div(2 * matrix.size, std::max<Bytes>(1, each)); };
  // In steps, so that an upload keeps its team while the disks fill.
  const Index for_disks = holders_of(Bytes(std::bit_floor(std::uint64_t(disk))) / kDiskPerUnevenShare);
  if (settings.team_workers > 0) return std::min(all, std::max(settings.team_workers, for_disks));
  const Index least = std::max({kSmallestTeam, for_disks, holders_of(memory / kMemoryPerShare)});
  if (least >= all) return all;
  const auto time_on = [&](Index workers) {
    return matrix.work / double(std::min(workers, matrix.units)) / threads + double(workers) * kCostOfWorker;
  };
  Seconds best = time_on(all);
  for (Index workers = least; workers < all; ++workers) best = std::min(best, time_on(workers));
  Index size = least;
  while (time_on(size) > kForFewerWorkers * best) ++size;
  return size;
}

std::vector<Index> deal_to_team(const std::vector<Member>& workers, const TeamMatrix& matrix,
                                const Settings& settings) {
  const std::set<std::string_view> chosen(matrix.team.begin(), matrix.team.end());
  Index takers = 0;
  std::vector<Index> among_takers, is_outside;
  for (const Member& worker : sparing_voters(workers)) {
    among_takers.push_back(worker.live && !worker.draining ? takers++ : -1);
    is_outside.push_back(!chosen.empty() && !chosen.contains(worker.name));
  }
  const store::Pairs pairs(matrix.bucket, workers);
  const std::vector<Index> team = pairs.team(size_among(workers, matrix, settings), is_outside);
  std::vector<Member> members;
  for (const Index worker : team) members.push_back(workers[worker]);
  std::vector<Index> homes = round_the_sites(members, weights_of(members, matrix.size));
  for (Index& home : homes) {
    const Index worker = team[home], twin = pairs.twin_of(worker);
    home = among_takers[worker] >= 0              ? among_takers[worker]
           : twin >= 0 && among_takers[twin] >= 0 ? among_takers[twin]
                                                  : worker % takers;
  }
  return homes;
}

std::vector<std::string> emptiest_team(const std::vector<Member>& workers, const TeamMatrix& matrix,
                                       const std::map<std::string, Index>& teams, const Settings& settings) {
  std::vector<Index> company;
  for (const Member& worker : workers)
    company.push_back(teams.contains(worker.name) ? teams.at(worker.name) : 0);
  std::set<std::string> team;
  for (const Index worker :
       store::Pairs(matrix.bucket, workers).team(size_among(workers, matrix, settings), company))
    team.insert(workers[worker].name);
  return unless_nearly_all(team, workers);
}

std::vector<std::string> team_holding(const std::string& bucket, const std::map<std::string, Index>& holders,
                                      const std::vector<Member>& workers) {
  const store::Pairs pairs(bucket, workers);
  std::set<std::string> team;
  for (Index worker = 0; worker < std::ssize(workers); ++worker) {
    if (!holders.contains(workers[worker].name)) continue;
    team.insert(workers[worker].name);
    if (pairs.twin_of(worker) >= 0) team.insert(workers[pairs.twin_of(worker)].name);
  }
  return unless_nearly_all(team, workers);
}

// Half of what is free, since the parity and the other uploads' claims count on even disks.
std::map<std::string, Index> room_of_sites(const std::vector<Index>& homes, const std::vector<Member>& takers,
                                           const MatrixParts& parts) {
  std::map<std::string, Index> room;
  for (const Index taker : std::set(homes.begin(), homes.end()))
    room[takers[taker].site] += takers[taker].disk_free / 2 / parts.size(0);
  return room;
}

}  // namespace farsolve::node
