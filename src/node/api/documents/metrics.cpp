#include "node/api/documents/metrics.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <ctime>

#include "control/voter/voter_certificates.hpp"
#include "core/api/method.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/runtime/memory_ledger.hpp"
#include "core/site_sizes.hpp"
#include "diagnostics/releases.hpp"
#include "net/tls/authority.hpp"
#include "node/api/documents/documents.hpp"
#include "node/api/documents/resource_meter.hpp"
#include "scheduler/outcome.hpp"
#include "store/coding/plan.hpp"

namespace farsolve::node {
namespace {

constexpr double kRecentS = 3600;

// The values are read when they are scraped, so the library's registry has nothing to keep.
class Page {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // A name that ends in _total is a counter's. The series of one name are added one after another.
  void add(const std::string& name, const char* help, double value, Labels labels = {}) {
    using prometheus::MetricType;
    if (families_.empty() || families_.back().name != name)
      families_.push_back(
          {name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge, {}});
    prometheus::ClientMetric& series = families_.back().metric.emplace_back();
    series.label = std::move(labels);
    series.gauge.value = series.counter.value = value;
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_process(Page& page) {
  page.add("process_resident_memory_bytes", "Resident memory.", resident_memory());
  page.add("process_cpu_seconds_total", "Time on a processor.", double(std::clock()) / CLOCKS_PER_SEC);
}

// The coordinator speaks for the voters.
void add_expiries(Page& page, Worker& worker) {
  const auto add = [&](double expiry_s, Page::Labels labels) {
    page.add("farsolve_certificate_expiry_timestamp_seconds",
             "When this worker's or a voter's certificate expires.", expiry_s, std::move(labels));
  };
  add(net::tls::expiry_of(worker.config().tls.certificate).time_since_epoch().count(), {});
  const control::Quorum quorum = worker.members().quorum();
  if (!quorum.check() || quorum.coordinator != worker.config().name) return;
  for (const auto& [voter, expiry_s] : control::voter_expiries(worker.etcd(), worker.config().voters))
    add(expiry_s, {{"voter", voter}});
}

// Likewise.
void add_releases(Page& page, Worker& worker) {
  const auto add = [&](std::string_view release, Index newest_format, Page::Labels labels) {
    labels.push_back({"release", std::string(release)});
    labels.push_back({"newest_format", std::to_string(newest_format)});
    page.add("farsolve_build_info", "The release that this worker or a voter runs.", 1, std::move(labels));
  };
  add(kRelease, kDataFormat, {});
  if (worker.members().is_coordinator()) {
    for (const diagnostics::NodeRelease& node : diagnostics::releases_in(worker.members())) {
      if (node.is_voter && !node.release.empty())
        add(node.release, node.newest_format, {{"voter", node.name}});
    }
  }
  if (const Index active = worker.members().active_format())
    page.add("farsolve_active_format", "The data format that the cluster writes.", active);
}

// Negative whenever the workers, or the sites that they are at, do not suffice for a new job.
Index spare_workers(const ClusterView& cluster) {
  std::vector<Member> workers;
  for (const WorkerView& worker : cluster.workers) workers.push_back(worker.member);
  std::ranges::sort(workers, {}, &Member::name);
  const bool takes_jobs = check_may_take_jobs(site_sizes(workers)).ok();
  const store::ClusterMap map(std::move(workers));
  const std::vector<Member> live = map.live();
  Index spare = std::ssize(live) - store::least_live(map);
  for (const auto& [site, size] : site_sizes(live)) spare = std::min(spare, std::ssize(live) - size - 1);
  return takes_jobs ? spare : std::min<Index>(spare, -1);
}

void add_nodes(Page& page, const ClusterView& cluster) {
  page.add("farsolve_spare_workers",
           "Workers that may yet crash, at any sites, with jobs still taken. Negative if none is taken.",
           spare_workers(cluster));
  for (const std::string& site : cluster.sites) {
    for (const char* state : {"idle", "busy", "straggling", "draining", "down"}) {
      const auto count = std::ranges::count_if(cluster.workers, [&](const WorkerView& worker) {
        return worker.member.site == site && worker.state() == state;
      });
      page.add("farsolve_workers", "Workers by site and state.", count, {{"site", site}, {"state", state}});
    }
  }
  for (const std::string& site : cluster.sites) {
    for (const bool live : {true, false}) {
      const auto count = std::ranges::count_if(cluster.quorum.voters, [&](const control::VoterStatus& voter) {
        return voter.site == site && voter.live == live;
      });
      page.add("farsolve_voters", "Voters by site and state.", count,
               {{"site", site}, {"state", live ? "live" : "down"}});
    }
  }
}

void add_speeds(Page& page, const pb::Speeds& speeds) {
  const auto add_links = [&](const char* name, const char* help, auto value_of) {
    for (const pb::SiteSpeeds& site : speeds.sites()) {
      for (const pb::LinkSpeed& link : site.links())
        page.add(name, help, std::invoke(value_of, link), {{"from", site.site()}, {"to", link.to()}});
    }
  };
  add_links("farsolve_link_bad", "Whether a link is dead, lossy, flapping or slow.",
            [](const pb::LinkSpeed& link) { return link.state() != pb::LinkSpeed::GOOD; });
  add_links("farsolve_link_bytes_per_second", "What it has been seen to carry.", &pb::LinkSpeed::bytes_per_s);
  add_links("farsolve_link_loss_ratio", "The share of packets that it loses.", &pb::LinkSpeed::loss);
  for (const pb::SiteSpeeds& site : speeds.sites()) {
    if (site.disks().empty()) continue;
    page.add("farsolve_slowest_disk_bytes_per_second", "A site's slowest disk, when it was last measured.",
             std::ranges::min(site.disks(), {}, &pb::DiskSpeed::bytes_per_s).bytes_per_s(),
             {{"site", site.site()}});
  }
  for (const pb::SiteSpeeds& site : speeds.sites()) {
    page.add("farsolve_slow_disks", "Disks that are avoided, by site.",
             std::ranges::count(site.disks(), true, &pb::DiskSpeed::slow), {{"site", site.site()}});
  }
  for (const pb::SiteSpeeds& site : speeds.sites())
    page.add("farsolve_site_flapping", "Whether a site keeps losing its links.", site.flapping(),
             {{"site", site.site()}});
}

void add_protection(Page& page, const store::Protection& protection) {
  page.add("farsolve_blocks", "Readable blocks that cannot be replaced.", protection.blocks);
  page.add("farsolve_blocks_in_repair", "Those of them that lack a copy or parity.",
           protection.under_protected);
  page.add("farsolve_blocks_unreadable", "Blocks of which too few pieces answer.", protection.unreadable);
  page.add("farsolve_tolerated_losses", "Any this many workers may be lost.", protection.tolerance);
  page.add("farsolve_protection_complete", "Whether every block that must exist has been looked at.",
           Index(protection.complete));
  page.add("farsolve_wanted_tolerated_losses", "What repair aims at.", protection.wanted_tolerance);
}

void add_unfinished_jobs(Page& page, const JobListing& listing) {
  std::map<std::string, Index> counts;
  double turnaround_s = 0, flops_per_s = 0;
  for (const JobView& view : listing.views()) {
    const pb::Job& job = view.job;
    ++counts[state_of(view)];
    if (view.is_paused() || (job.state() != pb::QUEUED && job.state() != pb::RUNNING)) continue;
    const double left_s =
        view.estimated_finish.value_or(Seconds(job.progress().estimated_remaining_s())).count();
    turnaround_s = std::max(turnaround_s, listing.read_at_s - job.timing().created_at_s() + left_s);
    // The record counts a complex multiply-add as a real one.
    flops_per_s += job.progress().flops_per_s() * products_per_entry(job.matrix().dtype());
  }
  for (const char* state : {"uploading", "queued", "running", "paused"})
    page.add("farsolve_jobs", "Unfinished jobs by state.", counts[state], {{"state", state}});
  page.add("farsolve_longest_turnaround_seconds",
           "The longest that a queued or running job is expected to take from its first byte.", turnaround_s);
  page.add("farsolve_longest_stall_seconds", "The longest that a running job has stayed at one step.",
           listing.longest_stall.count());
  page.add("farsolve_flops_per_second", "The sum of the running jobs' healthy rates.", flops_per_s);
}

bool is_recent(const pb::Job& job, const JobListing& listing) {
  return !control::has_ended(job.state()) || job.timing().ended_at_s() >= listing.read_at_s - kRecentS;
}

// Low-rank attempts that are given up, or take many passes, explain a slow day.
void add_recent_attempts(Page& page, const JobListing& listing) {
  std::map<std::pair<pb::Method, bool>, Index> counts;
  Index most_passes = 0;
  for (const JobView& view : listing.views()) {
    for (const pb::Attempt& attempt : view.job.attempts()) {
      if (!is_recent(view.job, listing) || scheduler::is_running(attempt)) continue;
      ++counts[{attempt.method(), scheduler::outcome_of(attempt) == scheduler::Outcome::solved}];
      if (view.job.rhs_count() == 1) most_passes = std::max(most_passes, attempt.passes());
    }
  }
  for (const pb::Method method : {pb::LOW_RANK, pb::DENSE}) {
    for (const bool solved : {true, false})
      page.add("farsolve_recent_attempts", "The finished attempts of recent and running jobs.",
               counts[{method, solved}],
               {{"method", std::string(name_of(method))}, {"outcome", solved ? "solved" : "given_up"}});
  }
  page.add("farsolve_recent_passes",
           "The most products with A that one of them took for one right-hand side.", most_passes);
}

// Gauges over the job table, since counters would be lost with each coordinator.
void add_recent_jobs(Page& page, const JobListing& listing) {
  std::map<pb::JobState, Index> counts;
  double turnaround_s = 0, lost_work_s = 0;
  Index recoveries = 0, stalls = 0;
  for (const JobView& view : listing.views()) {
    const pb::Timing& timing = view.job.timing();
    if (!is_recent(view.job, listing)) continue;
    ++counts[view.job.state()];
    if (view.job.state() == pb::SOLVED)
      turnaround_s = std::max(turnaround_s, timing.ended_at_s() - timing.created_at_s());
    stalls += view.job.stalls();
    recoveries += view.job.recoveries_size();
    for (const pb::Recovery& recovery : view.job.recoveries()) lost_work_s += recovery.lost_work_s();
  }
  for (const auto& [state, name] :
       {std::pair(pb::SOLVED, "solved"), {pb::FAILED, "failed"}, {pb::CANCELLED, "cancelled"}})
    page.add("farsolve_recent_jobs", "Jobs that ended in the last hour.", counts[state], {{"state", name}});
  page.add("farsolve_recent_turnaround_seconds",
           "The longest that one of them took from first byte to answer.", turnaround_s);
  page.add("farsolve_recent_recoveries", "Recoveries of those jobs and the running ones.", recoveries);
  page.add("farsolve_recent_lost_work_seconds", "The work that those recoveries lost.", lost_work_s);
  page.add("farsolve_recent_stalls", "How often those jobs were restarted for making no progress.", stalls);
}

}  // namespace

std::string worker_metrics(Worker& worker) {
  const control::Quorum quorum = worker.members().quorum();
  const Member& self = worker.members().self();
  const Disk::Space disk = worker.services().disk.space();
  const store::Usage usage = worker.store().usage();
  Page page;
  page.add("farsolve_quorum", "Whether this worker can accept and run jobs.", quorum.check().ok());
  page.add("farsolve_awaiting_recovery", "Whether new voters wait for the workers to restore the jobs.",
           quorum.recovering);
  page.add("farsolve_coordinator", "Whether this worker is the coordinator.",
           quorum.coordinator == self.name);
  page.add("farsolve_disk_size_bytes", "This worker's disk.", disk.total);
  page.add("farsolve_disk_free_bytes", "What is free of it.", disk.free);
  page.add("farsolve_stored_bytes", "The store's blocks on it.", usage.stored);
  page.add("farsolve_evictable_bytes", "Those of them that are only a cache.", usage.evictable);
  page.add("farsolve_memory_allowed_bytes", "What this worker may spend on jobs.", self.memory);
  const MemoryLedger& ledger = worker.services().memory;
  const Bytes cached = ledger.held(Worth::idle) + ledger.held(Worth::handy);
  page.add("farsolve_memory_charged_bytes", "What its ledger counts.",
           cached + ledger.held(Worth::dear) + ledger.held(Worth::needed));
  page.add("farsolve_memory_cached_bytes", "What of that gives way to other work.", cached);
  page.add("farsolve_clock_offset_seconds", "This machine's clock less the cluster's time.",
           -this_runtime().clock_correction().count());
  if (!worker.config().tls.certificate.empty()) add_expiries(page, worker);
  add_releases(page, worker);
  for (const auto& [event, count] : probe_counts())
    page.add("farsolve_events_total", "Passes through rare paths, such as repairs.", count,
             {{"event", event}});
  add_process(page);
  return page.text();
}

std::string cluster_metrics(Overview& overview) {
  ClusterView cluster;
  std::shared_ptr<const JobListing> listing;
  side_by_side([&] { cluster = overview.cluster(); },
               [&] {
                 if (const auto jobs = overview.jobs()) listing = jobs.value();
               });
  if (!cluster.quorum.check()) return "";
  Page page;
  add_nodes(page, cluster);
  add_speeds(page, cluster.speeds);
  if (cluster.protection) add_protection(page, *cluster.protection);
  if (listing) {
    add_unfinished_jobs(page, *listing);
    add_recent_jobs(page, *listing);
    add_recent_attempts(page, *listing);
  }
  return page.text();
}

Json metrics_targets(const std::vector<Member>& workers) {
  Json targets = Json::array();
  for (const Member& worker : workers) {
    targets.push_back({{"targets", Json::array({worker.api_address})},
                       {"labels", {{"node", worker.name}, {"site", worker.site}}}});
  }
  return targets;
}

}  // namespace farsolve::node
