#include "bench/model/day.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "bench/model/sharing.hpp"
#include "control/etcd/keys.hpp"
#include "control/jobs/fair_queue.hpp"
#include "farsolve/control.pb.h"
#include "scheduler/ladder.hpp"
#include "scheduler/memory_model.hpp"
#include "scheduler/schedule.hpp"

namespace farsolve::bench {
namespace {

constexpr Index kSites = 4, kLinks = kSites * (kSites - 1), kTicksBetweenLooks = 10;
// In matrices: what the disks are claimed for, and what crosses between sites for parity and for a solve.
constexpr double kCopiesStored = 2.1, kParityStored = 2.2;
constexpr double kParity = 1.6, kSolvedDensely = 0.85, kSolvedCompressed = 0.25, kSolvedFromSketches = 0.09;
// Parity begins if a job has not started by then.
constexpr Seconds kTimeToStart{3};

enum class Stage { ahead, unclaimed, uploading, unprotected, queued, running, done };

struct Job : Arrival {
  double bytes() const { return 8.0 * n * n; }
  double uploaded_bytes() const { return matrix == number ? bytes() : 0; }
  bool is_committed() const { return stage >= Stage::unprotected && stage < Stage::done; }

  Index number;
  Stage stage = Stage::ahead;
  control::Revision listed = 0, created = 0;  // in its folder of etcd, and as an upload
  bool parity_granted = false;
  Fate fate = {};
  control::Allocation allocation = {};
  std::vector<Index> holders = {};
  Activity work = {}, parity = {};
};

control::Entry listing(const Job& job, const control::Folder& folder, pb::JobState state) {
  pb::JobSummary summary;
  summary.set_user(job.user);
  summary.set_state(state);
  pb::Job& outline = *summary.mutable_outline();
  outline.set_n(job.n);
  outline.set_rhs_count(1);
  outline.set_panel_width(job.allocation.panel_width);
  outline.mutable_matrix()->set_bucket(std::to_string(job.matrix));
  outline.mutable_allocation()->Assign(job.allocation.workers.begin(), job.allocation.workers.end());
  if (job.allocation.method) outline.set_reserved_for(*job.allocation.method);
  *outline.mutable_low_rank_allocation() = job.allocation.low_rank;
  if (state == pb::RUNNING) {
    pb::Progress& progress = *outline.mutable_progress();
    progress.set_steps(job.n);
    progress.set_step(std::llround(job.n * (1 - std::cbrt(1 - job.work.done))));
    progress.set_fraction(job.work.done);
    progress.set_estimated_remaining_s(job.work.length.count() * (1 - job.work.done));
  }
  return {folder.key(std::to_string(job.number)), summary.SerializeAsString(), job.listed, job.listed};
}

class Play {
 public:
  explicit Play(const Day& day) : day_(day), workers_(small_machines(day.machines)) {
    for (const Arrival& arrival : day.arrivals) jobs_.push_back({arrival, std::ssize(jobs_)});
  }

  std::vector<Fate> run() {
    for (; std::ranges::count(jobs_, Stage::done, &Job::stage) < std::ssize(jobs_); clock_ += day_.tick) {
      for (Job& job : jobs_) {
        const bool has_matrix = job.matrix == job.number || jobs_[job.matrix].stage >= Stage::unprotected;
        if (job.stage != Stage::ahead || job.at > clock_ || !has_matrix) continue;
        enter(job, Stage::unclaimed);
        job.created = job.listed;
      }
      if (clock_ >= next_look_) {
        next_look_ = clock_ + kTicksBetweenLooks * day_.tick;
        grant_disks();
        while (const auto admitted = scheduler::admit(queue(), workers_, settings_, day_.believed))
          start(jobs_[std::stoi(admitted->job_id)], admitted->allocation);
      }
      advance();
    }
    std::vector<Fate> fates;
    for (const Job& job : jobs_) fates.push_back(job.fate);
    return fates;
  }

 private:
  // The resources are the workers' cores, and then the links.
  Index link(Index from, Index to) const { return day_.machines + from * kSites + to; }
  std::vector<Seconds> no_use() const { return std::vector<Seconds>(day_.machines + kSites * kSites); }
  void use_links(std::vector<Seconds>& use, double bytes, std::optional<Index> only_from = {}) const {
    for (Index from = 0; from < kSites; ++from) {
      for (Index to = 0; to < kSites; ++to) {
        if (from != to && from == only_from.value_or(from))
          use[link(from, to)] +=
              Seconds(bytes / (only_from ? kSites - 1 : kLinks) / day_.hardware.link_bytes_per_s);
      }
    }
  }

  void enter(Job& job, Stage stage) {
    job.stage = stage;
    job.listed = ++revision_;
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

  // As Claims::disk_needed() does, for an upload or for its parity.
  bool has_room(const Job& job) const {
    const bool for_parity = job.is_committed();
    double copies = 0, parity = 0, unprotected = 0;
    std::vector<Bytes> all, others;
    for (const Job& each : jobs_) {
      const bool own = &each == &job;
      if (!own && (each.stage < Stage::uploading || each.stage == Stage::done)) continue;
      const double size = each.uploaded_bytes(), with_repair = own ? size : size * 9 / 8;
      copies += with_repair;
      if (each.parity_granted || (own && for_parity)) parity += with_repair;
      if (!each.parity_granted && !for_parity) unprotected = std::max(unprotected, size);
      all.push_back(Bytes(size));
      if (!own || for_parity) others.push_back(Bytes(size));
    }
    const Bytes memory = day_.machines * workers_[0].memory;
    const Bytes running = scheduler::most_running(all, memory, day_.machines);
    const Bytes spill = std::max(std::ranges::max(all) / 2, running - memory / 2);
    return kCopiesStored * copies + kParityStored * (parity + unprotected) +
               (kCopiesStored + kParityStored) * scheduler::most_running(others, memory, day_.machines) +
               spill <=
           day_.machines * day_.disk_bytes;
  }

  bool obtains_parity(Job& job) {
    const auto has_parity = [](const Job& other) { return other.is_committed() && other.parity_granted; };
    return job.parity_granted =
               job.parity_granted || has_room(job) || std::ranges::none_of(jobs_, has_parity);
  }

  void grant_disks() {
    std::vector<control::Entry> served;
    for (const auto& [user, revision] : served_)
      served.push_back({control::kServed.key(user), "", 0, revision});
    bool someone_waits = false;
    for (const control::Upload& upload : control::fair_uploads(uploads(), acknowledged(), served)) {
      Job& job = jobs_[std::stoi(upload.id)];
      if (job.stage != Stage::unclaimed) continue;
      if (job.uploaded_bytes() > 0 && (someone_waits = someone_waits || !has_room(job))) continue;
      begin_upload(job);
    }
  }

  // A part goes to its home in any site, and from there to one other.
  void begin_upload(Job& job) {
    const double bytes = job.uploaded_bytes(), share = bytes / day_.machines;
    std::vector<Seconds> use = no_use();
    for (Index worker = 0; worker < day_.machines; ++worker) {
      const double sent = !job.site ? 1 : worker % kSites == *job.site ? kSites : 0;
      use[worker] = Seconds(share / day_.uploaded_bytes_per_s * (1 + day_.senders_share * (sent - 1)));
    }
    use_links(use, bytes);
    if (job.site) use_links(use, bytes * (kSites - 1) / kSites, job.site);
    job.stage = Stage::uploading;
    job.work = Activity(use, day_.tick);

    use = no_use();
    std::fill_n(use.begin(), day_.machines, Seconds(share / day_.protected_bytes_per_s));
    use_links(use, kParity * bytes);
    job.parity = Activity(use, day_.tick);
  }

  // A worker drops a finished job's dense tiles when the next one starts there.
  bool finds_factors(const Job& job) {
    if (job.compresses) return job.matrix != job.number && jobs_[job.matrix].stage == Stage::done;
    const auto tiles = std::ranges::count(shelved_, job.matrix, [](const auto& held) { return held.second; });
    for (const Index worker : job.holders) shelved_.erase(worker);
    return job.matrix != job.number && tiles > 0 && 2 * tiles > last_holders_[job.matrix];
  }

  // As the coordinator does, once it has seen a sample.
  void start(Job& job, const control::Allocation& allocation) {
    job.allocation = allocation;
    job.allocation.method = job.compresses ? pb::LOW_RANK : pb::DENSE;
    served_[job.user] = ++revision_;
    if (!job.compresses && job.parity.done < 1) return void(job.stage = Stage::unprotected);
    if (!job.compresses && allocation.method == pb::LOW_RANK) return;
    if (job.compresses)
      job.allocation.workers.assign(allocation.low_rank.workers().begin(),
                                    allocation.low_rank.workers().end());
    job.holders.resize(job.allocation.workers.empty() ? day_.machines : 0);
    std::iota(job.holders.begin(), job.holders.end(), 0);
    for (const std::string& name : job.allocation.workers) job.holders.push_back(std::stoi(name));
    job.stage = Stage::running;
    job.fate.started = clock_;
    job.fate.reused_factors = finds_factors(job);
    job.work = solve_of(job);
  }

  // Faults add to a solve's waiting, and not to its work.
  Activity solve_of(const Job& job) const {
    std::set<Index> sites;
    for (const Index worker : job.holders) sites.insert(worker % kSites);
    scheduler::Hardware hardware = day_.hardware;
    hardware.workers = day_.machines, hardware.sites = kSites, hardware.memory = workers_[0].memory;
    pb::Job outline;
    outline.set_n(job.n);
    outline.set_panel_width(job.allocation.panel_width);
    const scheduler::Team team{std::ssize(job.holders), 1, std::ssize(sites), job.allocation.row_groups,
                               scheduler::first_attempt(outline, *job.allocation.method).panel_width()};
    const scheduler::Cost cost =
        scheduler::cost_of({job.n, pb::FP32, pb::FLOAT64, *job.allocation.method}, team, hardware);
    const Seconds skipped = job.compresses ? cost.loading + cost.factoring : cost.factoring;
    const double part = job.fate.reused_factors ? 1 - skipped / cost.total() : 1;
    std::vector<Seconds> use = no_use();
    for (const Index worker : job.holders) use[worker] = part * cost.busy;
    const double compressed = job.n >= settings_.sketch_from_n ? kSolvedFromSketches : kSolvedCompressed;
    use_links(use, part * (job.compresses ? compressed : kSolvedDensely) * job.bytes());
    const Seconds healthy = part * cost.total();
    const double pauses = day_.pauses.slowdown(*job.allocation.method, job.n, team.workers, healthy);
    return Activity(use, healthy * pauses * day_.slowdown);
  }

  bool makes_parity(const Job& job) const {
    const Seconds yields_for = job.stage == Stage::running ? Seconds(settings_.defer_parity_s) : kTimeToStart;
    return job.is_committed() && job.parity.done < 1 &&
           (job.stage == Stage::unprotected || clock_ - job.fate.uploaded > yields_for);
  }

  void advance() {
    std::multimap<control::Revision, Activity*> by_age;
    std::vector<Activity*> uploads, all;
    for (Job& job : jobs_) {
      if (job.stage == Stage::uploading) by_age.emplace(job.created, &job.work);
      if (job.stage == Stage::uploading || job.stage == Stage::running) all.push_back(&job.work);
      if (makes_parity(job) && obtains_parity(job)) all.push_back(&job.parity);
    }
    for (const auto& [created, upload] : by_age) uploads.push_back(upload);
    serve_in_order(uploads, day_.machines);
    for (Job& job : jobs_) {
      if (job.stage == Stage::running) hold_up(job.work, all, job.holders);
    }
    share(all);
    for (Activity* activity : all) activity->done += activity->pace * day_.tick / activity->length;
    for (Job& job : jobs_) {
      if (job.stage == Stage::unprotected && job.parity.done >= 1)
        job.stage = Stage::queued, job.fate.uploaded = next_look_ = clock_;
      if ((job.stage == Stage::uploading || job.stage == Stage::running) && job.work.done >= 1)
        finish_stage(job);
    }
  }

  void finish_stage(Job& job) {
    const bool solved = job.stage == Stage::running;
    (solved ? job.fate.ended : job.fate.uploaded) = clock_ + day_.tick;
    enter(job, solved ? Stage::done : Stage::queued);
    if (!solved || job.compresses) return;
    for (const Index worker : job.holders) shelved_[worker] = job.matrix;
    last_holders_[job.matrix] = std::ssize(job.holders);
  }

  const Day& day_;
  const std::vector<Member> workers_;
  const Settings settings_;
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
