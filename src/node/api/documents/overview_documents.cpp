#include "node/api/documents/overview_documents.hpp"

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "core/api/job_id.hpp"
#include "core/api/method.hpp"
#include "node/api/documents/speeds.hpp"

namespace farsolve::node {
namespace {

constexpr Index kMostUnfinishedListed = 200;
constexpr Index kMostEndedListed = 50;  // unless they are searched
constexpr std::size_t kMostGroupsListed = 20, kLongestSearch = 800;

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

std::string group_for(const Caller& caller, const pb::Job& job) {
  return job.group().empty() ? "" : name_for(caller, scoped_id(owner_of(job.id()), job.group()));
}

// Each word is a part of the job's id, label, group or state, in small letters or capitals, or else
// group:NAME.
bool matches(const std::vector<std::string>& words, const JobView& view, const Caller& caller) {
  if (!may_read(caller, view.job)) return false;
  const std::string group = group_for(caller, view.job);
  const std::string text =
      fmt::format("{} {} {} {}", name_for(caller, view.job.id()), view.job.label(), group, state_of(view));
  return std::ranges::all_of(words, [&](const std::string& word) {
    return word == "group:" + group || boost::icontains(text, word);
  });
}

struct GroupTally {
  void count(const JobView& view) {
    const pb::JobState state = view.job.state();
    ++jobs;
    if (control::has_ended(state)) ++done, ++(state == pb::SOLVED ? solved : failed);
    if (state == pb::RUNNING) ++running, done += view.job.progress().time_fraction();
    finish_s = std::max(finish_s, estimated_finish_of(view));
  }

  std::string name;
  Index jobs = 0, solved = 0, failed = 0, running = 0;
  double done = 0;
  Json finish_s = {};
};

Json groups_document(const std::vector<const JobView*>& shown, const JobListing& listing,
                     const Caller& caller) {
  std::vector<GroupTally> groups;
  const auto tally_of = [&](const pb::Job& job) {
    return std::ranges::find(groups, group_for(caller, job), &GroupTally::name);
  };
  const auto is_in_one = [&](const pb::Job& job) { return !job.group().empty() && may_read(caller, job); };
  for (const JobView* view : shown) {
    if (groups.size() < kMostGroupsListed && is_in_one(view->job) && tally_of(view->job) == groups.end())
      groups.push_back({group_for(caller, view->job)});
  }
  for (const JobView& view : listing.views()) {
    if (is_in_one(view.job) && tally_of(view.job) != groups.end()) tally_of(view.job)->count(view);
  }
  Json document = Json::array();
  for (const GroupTally& group : groups) {
    document.push_back({{"name", group.name},
                        {"jobs", group.jobs},
                        {"solved", group.solved},
                        {"failed", group.failed},
                        {"running", group.running},
                        {"fraction", group.done / double(group.jobs)},
                        {"estimated_finish_s", group.finish_s}});
  }
  return document;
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
  if (!job.group().empty()) line["group"] = group_for(caller, job);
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
                   {"recovering", cluster.quorum.recovering},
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

Json jobs_overview_document(const JobListing& listing, Seconds age, const Caller& caller,
                            const std::string& search) {
  std::vector<std::string> words;
  boost::split(words, search.substr(0, kLongestSearch), boost::is_space(), boost::token_compress_on);
  std::vector<const JobView*> found;
  for (const JobView& view : listing.views()) {
    if (search.empty() || matches(words, view, caller)) found.push_back(&view);
  }
  Json unfinished = Json::array(), ended = Json::array();
  Index unlisted = 0;
  for (const JobView* each : found) {
    const JobView& view = *each;
    if (control::has_ended(view.job.state())) {
      if (search.empty() && std::ssize(ended) == kMostEndedListed) break;
      if (may_read(caller, view.job)) ended.push_back(job_line(view, caller));
    } else if (view.job.state() == pb::UPLOADING && !may_read(caller, view.job)) {
      continue;
    } else if (std::ssize(unfinished) < kMostUnfinishedListed) {
      unfinished.push_back(job_line(view, caller));
    } else {
      ++unlisted;
    }
  }
  return {{"read_at_s", listing.read_at_s},      {"age_s", rounded(age.count())},
          {"unfinished", std::move(unfinished)}, {"unlisted", unlisted},
          {"ended", std::move(ended)},           {"groups", groups_document(found, listing, caller)}};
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
