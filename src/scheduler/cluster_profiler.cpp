#include "scheduler/cluster_profiler.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "control/etcd/keys.hpp"
#include "core/median.hpp"
#include "core/repeated_field.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/control.pb.h"
#include "farsolve/solve.pb.h"

namespace farsolve::scheduler {
namespace {

namespace wire = pb::solving;

// The interval doubles, since a new cluster's first readings find few workers, and those busy starting.
constexpr Seconds kFirstInterval{0.5}, kLongestInterval{300};
// Load only ever makes a reading worse, so the best of this many counts.
constexpr Index kReadingsKept = 6;
constexpr Index kAskedPerSite = 2;
constexpr Seconds kTimeout{3};
// Messages to a neighbour grow until one takes this long. The first has to connect, and any may meet a pause.
constexpr Bytes kSmallestMessage = 256 * kKiB, kLargestMessage = 4 * kMiB;
constexpr Seconds kLongEnough{0.25};
constexpr double kGainWorthStoring = 1.2;

constexpr Seconds kShortestLesson{3};
constexpr double kWeightOfOneJob = 0.4;

bool is_a_lesson(const pb::Job& job, bool was_alone) {
  if (job.state() != pb::SOLVED || job.attempts_size() != 1 || job.attempts(0).reused_factors() ||
      job.rhs_count() > 1 || Seconds(job.timing().factor_s()) < kShortestLesson)
    return false;
  if (job.attempts(0).method() == pb::DENSE) return was_alone && job.recoveries().empty();
  return lost_little_to_faults(job);
}

}  // namespace

ClusterProfiler::ClusterProfiler(Runtime& runtime, Rpc& rpc, const Directory& directory,
                                 control::KeyValue& etcd, const Settings& settings, Speed speed)
    : runtime_(runtime),
      rpc_(rpc),
      directory_(directory),
      etcd_(etcd),
      hardware_{speed},
      meter_(runtime, settings),
      interval_(kFirstInterval),
      scope_(runtime) {
  registration_ = rpc.serve<wire::GetSpeed, wire::Speed>([speed](const auto&, Buffer) {
    With<wire::Speed> reply;
    reply.message.set_fp64(speed.fp64);
    reply.message.set_fp32(speed.fp32);
    return reply;
  });
}

Hardware ClusterProfiler::hardware() {
  if (scope_.size() == 0 && runtime_.now() >= due_) {
    due_ = runtime_.now() + interval_;
    interval_ = std::min(2 * interval_, kLongestInterval);
    scope_.spawn([this] {
      measure();
      std::ignore = capture([this] { share_bandwidth(); });  // the heartbeat reports an outage
    });
  }
  return hardware_;
}

Hardware ClusterProfiler::informed_hardware() {
  if (!informed_) std::ignore = capture([this] { read_corrections(); });
  return hardware();
}

Background ClusterProfiler::background(control::JobTable& table) {
  const Index live = std::ranges::count(directory_.workers(), true, &Member::live);
  return meter_.read(table, hardware_, std::max<Index>(1, live));
}

void ClusterProfiler::measure() {
  std::vector<Member> asked;
  std::map<std::string, Index> per_site;
  for (const Member& worker : directory_.workers()) {
    if (worker.live && worker.name != directory_.self().name && ++per_site[worker.site] <= kAskedPerSite)
      asked.push_back(worker);
  }
  std::vector<Speed> speeds;
  std::vector<Seconds> round_trips;
  const Member* neighbour = nullptr;
  for_each_index(std::ssize(asked), std::ssize(asked), [&](Index i) {
    // The first call may have to connect.
    const auto round_trip = time_call(asked[i], 0, speeds) ? time_call(asked[i], 0, speeds) : std::nullopt;
    if (round_trip && asked[i].site == directory_.self().site) neighbour = &asked[i];
    if (round_trip && asked[i].site != directory_.self().site) round_trips.push_back(*round_trip);
  }).value();
  if (speeds.empty()) return;

  readings_.push_back({median(speeds, &Speed::fp32),
                       round_trips.empty() ? std::nullopt : std::optional(median(round_trips))});
  if (std::ssize(readings_) > kReadingsKept) readings_.pop_front();
  Seconds shortest = Seconds::max();
  for (const Reading& reading : readings_)
    shortest = std::min(shortest, reading.round_trip.value_or(shortest));
  hardware_.speed = readings_.back().speed;
  if (shortest < Seconds::max()) hardware_.round_trip = shortest;
  if (neighbour) note_bandwidth(bandwidth_to(*neighbour));
}

void ClusterProfiler::note_bandwidth(double bytes_per_s) {
  best_bytes_per_s_ = std::max(best_bytes_per_s_, bytes_per_s);
  if (best_bytes_per_s_ > 0) hardware_.worker_bytes_per_s = best_bytes_per_s_;
}

std::optional<Seconds> ClusterProfiler::time_call(const Member& worker, Bytes size,
                                                  std::vector<Speed>& speeds) {
  const Buffer payload = Buffer::allocate(size);
  std::fill_n(payload.data(), size, std::byte{});
  const Instant began = now();
  const auto reply = rpc_.call<wire::Speed>(worker.address, wire::GetSpeed(), kTimeout, payload);
  if (!reply) return std::nullopt;
  speeds.push_back({reply->message.fp64(), reply->message.fp32()});
  return std::max<Seconds>(now() - began, Seconds(1e-6));
}

double ClusterProfiler::bandwidth_to(const Member& neighbour) {
  std::vector<Speed> unused;
  double best = 0;
  for (Bytes size = kSmallestMessage; size <= kLargestMessage; size *= 2) {
    const auto time = time_call(neighbour, size, unused);
    if (time) best = std::max(best, size / time->count());
    if (!time || (*time >= kLongEnough && size > kSmallestMessage)) break;
  }
  return best;
}

ClusterProfiler::Stored ClusterProfiler::read_corrections() {
  const control::Entry entry = etcd_.peek({{control::KeyRange::only(control::kCorrectionsKey)}})->single(0);
  const auto stored = control::decode<pb::Corrections>(entry);
  if (stored.factors_size() <= Hardware::kTerms)
    std::ranges::copy(stored.factors(), hardware_.corrections.begin());
  note_bandwidth(stored.worker_bytes_per_s());
  informed_ = true;
  return {entry.modified, stored.worker_bytes_per_s()};
}

void ClusterProfiler::write_corrections(control::Revision seen) {
  pb::Corrections stored;
  assign(stored.mutable_factors(), hardware_.corrections);
  stored.set_worker_bytes_per_s(best_bytes_per_s_);
  etcd_
      .commit({.conditions = {{control::kCorrectionsKey, seen}},
               .puts = {{control::kCorrectionsKey, control::encode(stored)}}})
      .value();
}

void ClusterProfiler::share_bandwidth() {
  const Stored stored = read_corrections();
  if (best_bytes_per_s_ > kGainWorthStoring * stored.worker_bytes_per_s) write_corrections(stored.revision);
}

void ClusterProfiler::learn_from(const pb::Job& job, bool was_alone) {
  if (!is_a_lesson(job, was_alone)) return;
  const pb::Timing& timing = job.timing();
  const control::Revision seen = read_corrections().revision;
  Hardware hardware = hardware_;
  std::set<std::string> sites, own_sites;
  Index workers = 0, threads = 0;
  for (const Member& worker : directory_.workers()) {
    if (!worker.live) continue;
    ++workers;
    threads += worker.threads;
    sites.insert(worker.site);
    if (job.allocation().empty() || std::ranges::count(job.allocation(), worker.name) > 0)
      own_sites.insert(worker.site);
  }
  const pb::Attempt& attempt = job.attempts(0);
  const Index holders = holders_of(job, workers);
  if (own_sites.empty() || holders == 0) return;
  hardware.memory = directory_.self().memory;
  hardware.workers = workers;
  hardware.sites = std::ssize(sites);
  const Problem problem{job.n(), attempt.precision(), job.matrix().dtype(), attempt.method(),
                        model_cost_of(job)};
  const Team team{holders, double(threads) / workers, std::ssize(own_sites), job.row_groups(),
                  attempt.panel_width()};
  const Seconds healthy = cost_of(problem, team, hardware).total();
  const double slowdown = problem.method == pb::LOW_RANK
                              ? std::max(1.0, job.low_rank_allocation().expected().slowdown())
                              : meter_.pauses().slowdown(problem.method, job.n(), holders, healthy);
  JobLog{job.id()}.info("The model expected {:.1f} s, at {:.0f} MB/s a worker and {:.0f} ms",
                        slowdown * healthy.count(), hardware.worker_bytes_per_s / 1e6,
                        hardware.round_trip.count() * 1e3);
  const Seconds loading(timing.load_s() / slowdown), factoring(timing.factor_s() / slowdown);
  const Seconds rest = Seconds(timing.solve_s() / slowdown) - loading - factoring;
  learn(hardware, problem, team, {loading, factoring, rest}, kWeightOfOneJob);

  hardware_.corrections = hardware.corrections;
  write_corrections(seen);
}

}  // namespace farsolve::scheduler
