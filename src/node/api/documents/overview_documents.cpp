#include "node/api/documents/overview_documents.hpp"

#include <cmath>

#include "core/api/method.hpp"
#include "node/api/documents/speeds.hpp"

namespace farsolve::node {
namespace {

constexpr Index kMostUnfinishedListed = 200;
constexpr Index kMostEndedListed = 50;

// Two decimals say all that is known, and keep a list of a thousand workers short.
double rounded(double value) { return std::round(100 * value) / 100; }

Json worker_overview(const WorkerView& worker) {
  const Member& member = worker.member;
  Json document = {{"name", member.name},
                   {"state", worker.state()},
                   {"address", member.api_address},
                   {"threads", member.threads}};
  if (member.disk_total > 0)
    document["disk_used"] = rounded(1 - double(member.disk_free) / member.disk_total);
  if (!worker.utilisation) return document;
  document["busy"] = rounded(worker.utilisation->busy());
  if (worker.utilisation->pace() > 0) document["pace"] = rounded(worker.utilisation->pace());
  if (worker.utilisation->paused_s() > 0) document["paused_s"] = rounded(worker.utilisation->paused_s());
  return document;
}

Json site_overview(const std::string& site, const ClusterView& cluster) {
  Json voters = Json::array(), workers = Json::array();
  for (const control::VoterStatus& voter : cluster.quorum.voters) {
    if (voter.site == site) voters.push_back({{"name", voter.name}, {"live", voter.live}});
  }
  for (const WorkerView& worker : cluster.workers) {
    if (worker.member.site == site) workers.push_back(worker_overview(worker));
  }
  return {{"name", site}, {"voters", std::move(voters)}, {"workers", std::move(workers)}};
}

// Not cut from the job's whole document, which takes several times as long to make.
Json job_line(const JobView& view, const Caller& caller) {
  const pb::Job& job = view.job;
  const pb::Timing& timing = job.timing();
  Json line = {{"n", job.n()}, {"state", state_of(view)}};
  if (!control::has_ended(job.state())) {
    line["phase"] = job.progress().phase();
    line["fraction"] = job.progress().fraction();
    line["time_fraction"] = job.progress().time_fraction();
    line["estimated_finish_s"] = estimated_finish_of(view);
    if (view.estimated_start) line["estimated_start_s"] = view.estimated_start->count();
    if (timing.started_at_s() > 0) line["started_at_s"] = timing.started_at_s();
  }
  if (!may_read(caller, job)) return line;
  line["id"] = name_for(caller, job.id());
  if (!job.label().empty()) line["label"] = job.label();
  // The reason for a wait may name another of the owner's jobs.
  if (job.state() != pb::QUEUED || view.is_paused() || may_manage(caller, job.id()))
    line["reason"] = job.reason();
  if (const std::string warning = warning_of(job); !warning.empty() || control::has_ended(job.state()))
    line["warning"] = warning;
  if (!job.attempts().empty()) line["method"] = name_of(job.attempts().rbegin()->method());
  if (!control::has_ended(job.state())) return line;
  if (job.state() == pb::SOLVED) line["backward_error"] = job.accuracy().backward_error();
  line["solve_s"] = rounded(timing.solve_s());
  line["recoveries"] = job.recoveries_size();
  line["ended_at_s"] = timing.ended_at_s();
  return line;
}

// Rows of cells, with null for those that have no finished tile.
Json ranks_document(const pb::RankMap& map) {
  Json rows = Json::array();
  for (Index i = 0; map.size() > 0 && i < map.cells_size(); ++i) {
    if (i % map.size() == 0) rows.push_back(Json::array());
    rows.back().push_back(map.cells(i) == 0 ? Json() : Json(map.cells(i) - 1));
  }
  return rows;
}

}  // namespace

Json cluster_overview_document(const ClusterView& cluster) {
  Json sites = Json::array();
  for (const std::string& site : cluster.sites) sites.push_back(site_overview(site, cluster));
  Bytes disk_total = 0, disk_free = 0;
  for (const WorkerView& worker : cluster.workers) {
    if (worker.member.live) disk_total += worker.member.disk_total, disk_free += worker.member.disk_free;
  }
  const Status working = cluster.quorum.check();
  Json document = {{"seen_by", cluster.seen_by},
                   {"quorum", working.ok()},
                   {"reason", working ? "" : working.error().message},
                   {"coordinator", cluster.quorum.coordinator},
                   {"needed_sites", cluster.quorum.needed_sites},
                   {"protection", cluster.protection ? protection_document(*cluster.protection) : Json()},
                   {"disk", {{"total_bytes", disk_total}, {"free_bytes", disk_free}}},
                   {"sites", std::move(sites)}};
  document.update(speeds_document(cluster.speeds));
  return document;
}

Json resources_document(const pb::Resources& resources, const std::vector<Member>& workers) {
  Json memory = Json::array(), links = Json::array();
  for (const Member& worker : workers) {
    const auto resident = resources.resident_bytes().find(worker.name);
    if (resident == resources.resident_bytes().end()) continue;
    memory.push_back(
        {{"worker", worker.name}, {"used_bytes", resident->second}, {"total_bytes", worker.memory}});
  }
  for (const pb::Resources::Link& link : resources.links()) {
    links.push_back(
        {{"from", link.from()},
         {"to", link.to()},
         {"round_trip_s", link.round_trip_s() > 0 ? Json(link.round_trip_s()) : Json()},
         {"bytes_per_s", link.has_bytes_per_s() ? Json(std::round(link.bytes_per_s())) : Json()}});
  }
  return {{"memory", std::move(memory)}, {"links", std::move(links)}};
}

Json jobs_overview_document(const JobListing& listing, Seconds age, const Caller& caller) {
  Json unfinished = Json::array(), ended = Json::array();
  Index unlisted = 0;
  for (const JobView& view : listing.views()) {
    if (control::has_ended(view.job.state())) {
      if (std::ssize(ended) == kMostEndedListed) break;
      if (may_read(caller, view.job)) ended.push_back(job_line(view, caller));
    } else if (view.job.state() == pb::UPLOADING && !may_read(caller, view.job)) {
      continue;
    } else if (std::ssize(unfinished) < kMostUnfinishedListed) {
      unfinished.push_back(job_line(view, caller));
    } else {
      ++unlisted;
    }
  }
  return {{"read_at_s", listing.read_at_s},
          {"age_s", rounded(age.count())},
          {"unfinished", std::move(unfinished)},
          {"unlisted", unlisted},
          {"ended", std::move(ended)}};
}

Json with_plots(Json document, const pb::Job& job) {
  for (int i = 0; i < job.attempts_size(); ++i) {
    document["attempts"][i]["ranks"] = ranks_document(job.attempts(i).ranks());
    Json& curve = document["attempts"][i]["growth_by_step"] = Json::array();
    for (const pb::GrowthCurve::Point& point : job.attempts(i).growth_curve().points())
      curve.push_back(
          {{"step", point.step()}, {"max_u", point.max_u()}, {"max_multiplier", point.max_multiplier()}});
  }
  return document;
}

}  // namespace farsolve::node
