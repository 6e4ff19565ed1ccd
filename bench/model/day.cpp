#include "bench/model/day.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>

#include "control/fair_queue.hpp"
#include "control/keys.hpp"
#include "farsolve/control.pb.h"
#include "solve/schedule.hpp"

namespace farsolve::bench {
namespace {

constexpr Index kSites = 4, kLinks = kSites * (kSites - 1), kTicksBetweenLooks = 10;
constexpr double kDiskBytes = 32.0 * kGiB;
// In matrices: a job's claim on the disks, and what its upload and an FP32 solve send between workers' sites.
constexpr double kClaimed = 5, kSpread = 2.5, kSolved = 0.85;

enum class Stage { ahead, unclaimed, uploading, queued, running, done };

struct Job : Arrival {
  bool active() const { return stage == Stage::uploading || stage == Stage::running; }
  double uploaded_bytes() const { return matrix == number ? 8.0 * n * n : 0; }

  Index number;
  Stage stage = Stage::ahead;
  control::Revision listed = 0;  // in its folder of etcd
  Fate fate = {};
  control::Berth berth = {};
  // Of the stage: its length with the cluster to itself, and what it then takes of the cores and the links.
  Seconds length{};
  std::vector<Index> holders = {};
  double core = 0;                     // of each holder
  std::array<double, kSites> links{};  // out of each site
  double done = 0;
};

control::Entry listing(const Job& job, const control::Folder& folder, pb::JobState state) {
  pb::JobSummary summary;
  summary.set_user(job.user);
  summary.set_state(state);
  pb::Job& outline = *summary.mutable_outline();
  outline.set_n(job.n);
  outline.set_rhs_count(1);
  outline.set_panel_width(job.berth.panel_width);
  outline.mutable_matrix()->set_bucket(std::to_string(job.matrix));
  outline.mutable_berth()->Assign(job.berth.workers.begin(), job.berth.workers.end());
  if (state == pb::RUNNING) {
    pb::Progress& progress = *outline.mutable_progress();
    progress.set_steps(job.n);
    progress.set_step(std::llround(job.n * (1 - std::cbrt(1 - job.done))));
    progress.set_fraction(job.done);
    progress.set_estimated_remaining_s(job.length.count() * (1 - job.done));
  }
  return {folder.key(std::to_string(job.number)), summary.SerializeAsString(), job.listed, job.listed};
}

class Play {
 public:
  explicit Play(const Day& day) : day_(day), workers_(small_machines(day.machines)), all_(day.machines) {
    std::iota(all_.begin(), all_.end(), 0);
    for (const Arrival& arrival : day.arrivals) jobs_.push_back({arrival, std::ssize(jobs_)});
  }

  std::vector<Fate> run() {
    for (; std::ranges::count(jobs_, Stage::done, &Job::stage) < std::ssize(jobs_); clock_ += day_.tick) {
      for (Job& job : jobs_) {
        const bool has_matrix = job.matrix == job.number || jobs_[job.matrix].stage >= Stage::queued;
        if (job.stage == Stage::ahead && job.at <= clock_ && has_matrix) enter(job, Stage::unclaimed);
      }
      if (clock_ >= next_look_) {
        next_look_ = clock_ + kTicksBetweenLooks * day_.tick;
        grant_disks();
        while (const auto admitted = solve::admit(queue(), workers_, Settings(), day_.believed))
          start(jobs_[std::stoi(admitted->job_id)], admitted->berth);
      }
      advance();
    }
    std::vector<Fate> fates;
    for (const Job& job : jobs_) fates.push_back(job.fate);
    return fates;
  }

 private:
  Seconds on_link(double bytes) const { return Seconds(bytes / day_.hardware.link_bytes_per_s); }

  void enter(Job& job, Stage stage) {
    job.stage = stage;
    job.listed = ++revision_;
    job.done = 0;
    next_look_ = clock_;
  }

  std::vector<control::Entry> listed(const control::Folder& folder, Stage first, Stage last) const {
    std::vector<control::Entry> entries;
    for (const Job& job : jobs_) {
      const auto state = job.stage == Stage::done      ? pb::SOLVED
                         : job.stage == Stage::running ? pb::RUNNING
                                                       : pb::QUEUED;
      if (job.stage >= first && job.stage <= last) entries.push_back(listing(job, folder, state));
    }
    return entries;
  }
  auto uploads() const { return listed(control::kUploads, Stage::unclaimed, Stage::uploading); }
  auto acknowledged() const { return listed(control::kQueue, Stage::queued, Stage::running); }
  auto ended() const { return listed(control::kEnded, Stage::done, Stage::done); }
  std::vector<control::QueuePlace> queue() const {
    return control::fair_order(acknowledged(), uploads(), ended());
  }

  // As Claims does.
  void grant_disks() {
    double claimed = 0;
    for (const Job& job : jobs_) {
      if (job.stage >= Stage::uploading && job.stage != Stage::done)
        claimed += kClaimed * job.uploaded_bytes();
    }
    std::vector<control::Entry> served;
    for (const auto& [user, revision] : served_)
      served.push_back({control::kServed.key(user), "", 0, revision});
    for (const control::Upload& upload : control::fair_uploads(uploads(), acknowledged(), served)) {
      Job& job = jobs_[std::stoi(upload.id)];
      if (job.stage != Stage::unclaimed) continue;
      claimed += kClaimed * job.uploaded_bytes();
      if (claimed <= day_.machines * kDiskBytes || job.uploaded_bytes() == 0) begin_upload(job);
    }
  }

  void begin_upload(Job& job) {
    const double bytes = job.uploaded_bytes();
    const Seconds working(bytes / day_.machines / day_.uploaded_bytes_per_s);
    const Seconds spreading = on_link(kSpread * bytes / kLinks), sending = on_link(bytes / kSites);
    job.stage = Stage::uploading;
    job.length = std::max({working, spreading + sending, day_.tick});
    job.holders = all_;
    job.core = working / job.length;
    job.links.fill(spreading / job.length);
    job.links[job.number % kSites] += sending / job.length;
  }

  // A worker drops a finished job's tiles when the next one starts there.
  bool finds_factors(const Job& job) {
    const auto tiles = std::ranges::count(shelved_, job.matrix, [](const auto& held) { return held.second; });
    for (const Index worker : job.holders) shelved_.erase(worker);
    return job.matrix != job.number && tiles > 0 && 2 * tiles > last_holders_[job.matrix];
  }

  void start(Job& job, const control::Berth& berth) {
    job.berth = berth;
    job.holders = berth.workers.empty() ? all_ : std::vector<Index>();
    for (const std::string& name : berth.workers) job.holders.push_back(std::stoi(name));
    std::array<bool, kSites> used{};
    for (const Index worker : job.holders) used[worker % kSites] = true;
    solve::Hardware hardware = day_.hardware;
    hardware.workers = day_.machines, hardware.sites = kSites;
    const solve::Team team{std::ssize(job.holders), 1, std::ranges::count(used, true), berth.row_groups,
                           berth.panel_width};
    const solve::Cost cost = solve::cost_of({job.n, pb::FP32}, team, hardware);
    job.stage = Stage::running;
    job.fate.started = clock_;
    job.fate.reused_factors = finds_factors(job);
    job.length = (job.fate.reused_factors ? cost.total() - cost.factoring : cost.total()) * day_.slowdown;
    job.core = cost.busy / cost.total();
    job.links.fill(on_link(kSolved * 8.0 * job.n * job.n / kLinks) / job.length);
    served_[job.user] = ++revision_;
  }

  // A job goes at the pace of its most crowded core, or of the most crowded site's links.
  void advance() {
    std::vector<double> cores(day_.machines);
    std::array<double, kSites> links{};
    for (const Job& job : jobs_) {
      if (!job.active()) continue;
      for (const Index worker : job.holders) cores[worker] += job.core;
      for (Index site = 0; site < kSites; ++site) links[site] += job.links[site];
    }
    for (Job& job : jobs_) {
      if (!job.active()) continue;
      double crowding = std::max(1.0, std::ranges::max(links));
      for (const Index worker : job.holders) crowding = std::max(crowding, cores[worker]);
      if ((job.done += day_.tick / job.length / crowding) >= 1) finish_stage(job);
    }
  }

  void finish_stage(Job& job) {
    const bool solved = job.stage == Stage::running;
    (solved ? job.fate.ended : job.fate.acknowledged) = clock_ + day_.tick;
    enter(job, solved ? Stage::done : Stage::queued);
    if (!solved) return;
    for (const Index worker : job.holders) shelved_[worker] = job.matrix;
    last_holders_[job.matrix] = std::ssize(job.holders);
  }

  const Day& day_;
  const std::vector<Member> workers_;
  std::vector<Index> all_;
  std::vector<Job> jobs_;
  std::map<std::string, control::Revision> served_;
  std::map<Index, Index> shelved_;       // each worker's finished matrix
  std::map<Index, Index> last_holders_;  // of each matrix, their number
  control::Revision revision_ = 0;
  Seconds clock_{}, next_look_{};
};

}  // namespace

std::vector<Member> small_machines(Index count) {
  std::vector<Member> machines;
  for (Index i = 0; i < count; ++i)
    machines.push_back(
        {.name = std::to_string(i), .site = std::to_string(i % kSites), .memory = 4 * kGiB * 5 / 6});
  return machines;
}

std::vector<Fate> play(const Day& day) { return Play(day).run(); }

}  // namespace farsolve::bench
