#include "bench/model/real_day.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "solve/schedule.hpp"

namespace farsolve::bench {
namespace {

constexpr Index kMachines = 256, kSites = 4, kLinks = kSites * (kSites - 1), kJobs = 30;
constexpr Seconds kLength{36'000}, kTick{10}, kBetweenLooks{100};
constexpr double kDiskBytes = kMachines * 32.0 * kGiB;
// In matrices: a job's claim on the disks, and what its upload and an FP32 solve send between workers' sites.
constexpr double kClaimed = 5, kSpread = 2.5, kSolved = 0.85;

enum class Stage { ahead, uploading, queued, running, done };

struct Job {
  double bytes() const { return 8.0 * n * n; }

  Seconds arrives;
  Index n;
  Index site;
  Stage stage = Stage::ahead;
  control::Berth berth = {};
  // Of the stage: its length with the cluster to itself, and what it then takes of the cores and the links.
  Seconds length{};
  double cores = 0;
  std::array<double, kSites> links{};  // out of each site
  double done = 0;
};

class Play {
 public:
  explicit Play(const RealDay& day) : day_(day), workers_(small_machines(kMachines)) {
    std::mt19937_64 random(day.seed);
    for (Index i = 0; i < kJobs; ++i) {
      const double when = std::uniform_real_distribution<>()(random);
      jobs_.push_back({i < day.burst ? Seconds(0) : when * kLength,
                       std::uniform_int_distribution<Index>(150'000, 250'000)(random), i % kSites});
    }
    std::ranges::stable_sort(jobs_, {}, &Job::arrives);
  }

  Seconds run() {
    for (; std::ranges::count(jobs_, Stage::done, &Job::stage) < kJobs; clock_ += kTick) {
      grant_disks();
      if (clock_ >= next_look_) start_next();
      advance();
    }
    return slowest_;
  }

 private:
  Seconds on_link(double bytes) const { return Seconds(bytes / day_.hardware.link_bytes_per_s); }

  // In order of arrival, as Claims does.
  void grant_disks() {
    double claimed = 0;
    for (Job& job : jobs_) {
      if (job.stage == Stage::done) continue;
      claimed += kClaimed * job.bytes();
      if (job.stage != Stage::ahead) continue;
      if (job.arrives > clock_ || claimed > kDiskBytes) return;
      const Seconds working(job.bytes() / kMachines / day_.uploaded_bytes_per_s);
      const Seconds spreading = on_link(kSpread * job.bytes() / kLinks),
                    sending = on_link(job.bytes() / kSites);
      job.stage = Stage::uploading;
      job.length = std::max(working, spreading + sending);
      job.cores = working / job.length;
      job.links.fill(spreading / job.length);
      job.links[job.site] += sending / job.length;
    }
  }

  std::vector<control::QueuePlace> queue() const {
    std::vector<control::QueuePlace> places;
    for (Index i = 0; i < kJobs; ++i) {
      const Job& job = jobs_[i];
      if (job.stage != Stage::queued && job.stage != Stage::running) continue;
      const std::string id = std::to_string(i);
      places.push_back({.id = id, .user = id, .running = job.stage == Stage::running});
      pb::Job& outline = places.back().outline;
      outline.set_n(job.n);
      outline.set_rhs_count(1);
      outline.set_panel_width(job.berth.panel_width);
      outline.mutable_matrix()->set_bucket(id);
      outline.mutable_berth()->Assign(job.berth.workers.begin(), job.berth.workers.end());
      pb::Progress& progress = *outline.mutable_progress();
      progress.set_steps(job.n);
      progress.set_step(std::llround(job.n * (1 - std::cbrt(1 - job.done))));
      progress.set_fraction(job.done);
      progress.set_estimated_remaining_s(job.length.count() * (1 - job.done));
    }
    std::ranges::stable_partition(places, &control::QueuePlace::running);
    return places;
  }

  void start_next() {
    const auto admitted = solve::admit(queue(), workers_, Settings(), day_.hardware);
    next_look_ = clock_ + (admitted ? kTick : kBetweenLooks);
    if (!admitted) return;
    Job& job = jobs_[std::stoi(admitted->job_id)];
    job.berth = admitted->berth;
    solve::Hardware hardware = day_.hardware;
    hardware.workers = kMachines, hardware.sites = kSites;
    const Index holders = job.berth.workers.empty() ? kMachines : std::ssize(job.berth.workers);
    std::array<bool, kSites> used{};
    for (const std::string& name : job.berth.workers) used[std::stoi(name) % kSites] = true;
    const Index sites = job.berth.workers.empty() ? kSites : std::ranges::count(used, true);
    const solve::Cost cost = solve::cost_of(
        {job.n, pb::FP32}, {holders, 1, sites, job.berth.row_groups, job.berth.panel_width}, hardware);
    job.stage = Stage::running;
    job.length = cost.total() * day_.fault_slowdown;
    job.cores = cost.busy / cost.total() * holders / kMachines;
    job.links.fill(on_link(kSolved * job.bytes() / kLinks) / job.length);
  }

  // Everything slows down alike when the cores, or one site's links, are asked for too much.
  void advance() {
    double cores = 0;
    std::array<double, kSites> links{};
    const auto active = [](const Job& job) {
      return job.stage == Stage::uploading || job.stage == Stage::running;
    };
    for (const Job& job : jobs_) {
      if (!active(job)) continue;
      cores += job.cores;
      for (Index site = 0; site < kSites; ++site) links[site] += job.links[site];
    }
    const double crowding = std::max({1.0, cores, std::ranges::max(links)});
    for (Job& job : jobs_) {
      if (!active(job) || (job.done += kTick / job.length / crowding) < 1) continue;
      job.done = 0;
      next_look_ = clock_;
      job.stage = job.stage == Stage::uploading ? Stage::queued : Stage::done;
      slowest_ = std::max(slowest_, clock_ + kTick - job.arrives);
    }
  }

  const RealDay& day_;
  const std::vector<Member> workers_;
  std::vector<Job> jobs_;
  Seconds clock_{}, next_look_{}, slowest_{};
};

}  // namespace

std::vector<Member> small_machines(Index count) {
  std::vector<Member> machines;
  for (Index i = 0; i < count; ++i)
    machines.push_back(
        {.name = std::to_string(i), .site = std::to_string(i % kSites), .memory = 4 * kGiB * 5 / 6});
  return machines;
}

Seconds slowest_job(const RealDay& day) { return Play(day).run(); }

}  // namespace farsolve::bench
