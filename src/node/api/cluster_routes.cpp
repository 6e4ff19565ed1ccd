// The routes for the cluster as a whole, and for its nodes.

#include <sstream>

#include "core/api/keep.hpp"
#include "core/site_sizes.hpp"
#include "core/validation.hpp"
#include "net/tls/key_proof.hpp"
#include "node/api/api.hpp"
#include "node/api/documents/doctor.hpp"
#include "node/api/documents/estimate.hpp"
#include "node/api/documents/stopping.hpp"
#include "node/api/versioned_change.hpp"
#include "node/worker/drain_mark.hpp"
#include "node/worker/planned_stop.hpp"
#include "node/worker/upgrade.hpp"
#include "store/coding/cluster_map.hpp"

namespace farsolve::node {
namespace {

constexpr Index kHandoversAtOnce = 64;
constexpr Seconds kTimeToLookAtHandover{2}, kTimeToHandOver{8}, kTimeToCatchUp{2};
constexpr Seconds kLongestPlannedStop{12 * 3600};

std::set<std::string> names_in(const HttpRequest& request, const std::string& list) {
  std::set<std::string> names;
  std::istringstream text(parameter(request, list));
  for (std::string name; std::getline(text, name, ',');) names.insert(name);
  return names;
}

// Those that are named, and all at the named site.
std::set<std::string> nodes_to_stop(const HttpRequest& request, control::Membership& members) {
  std::set<std::string> names = names_in(request, "nodes");
  const std::string site = parameter(request, "site");
  if (site.empty()) return names;
  if (!std::ranges::binary_search(members.sites(), site))
    throw Failure(error(Code::not_found, "there is no site {}; see `farsolve cluster`", site));
  members.refresh().value();
  for (const Member& worker : members.workers()) {
    if (worker.site == site) names.insert(worker.name);
  }
  for (const control::VoterStatus& voter : members.quorum().voters) {
    if (voter.site == site) names.insert(voter.name);
  }
  return names;
}

HttpReply verdict_on(const std::set<std::string>& names, const std::string& objection) {
  return reply_with({{"may_stop", objection.empty()}, {"reason", objection}, {"nodes", names}});
}

Seconds length_of_stop(const HttpRequest& request) {
  const auto time_s = parse_keep(parameter(request, "for"));
  if (time_s && time_s.value() > 0 && time_s.value() <= kLongestPlannedStop.count())
    return Seconds(time_s.value());
  throw Failure(error(Code::invalid, "a planned stop lasts for a time such as 90s or 20m, of up to {:.0f}h",
                      kLongestPlannedStop.count() / 3600));
}

// Null if there is none, or if the voters do not say soon.
Json planned_stop_document(control::Membership& members) {
  std::optional<pb::PlannedStop> stop;
  if (members.quorum().held())
    std::ignore = race({[&] { stop = planned_stop(members); }, [] { sleep_for(kTimeToCatchUp); }});
  if (!stop) return {};
  return {{"nodes", std::vector(stop->nodes().begin(), stop->nodes().end())},
          {"left_s", std::max(0.0, stop->until_s() - this_runtime().cluster_time_s())},
          {"holds_repair", stop->ended_by().empty()},
          {"ended_by", stop->ended_by()}};
}

// Throws Failure if, among these workers, another site would be too large without that one, or alone.
void check_layout_without(const std::string& name, const std::vector<Member>& workers) {
  const auto leaver = std::ranges::find(workers, name, &Member::name);
  if (leaver == workers.end()) return;
  const SiteSizes sizes = site_sizes(workers);
  check_may_leave(sizes, leaver->site).value();
  if (sizes.size() > 2 || sizes.at(leaver->site) > 1) return;
  throw Failure(error(
      Code::conflict,
      "data must be at two sites, and without {} the workers would not be; add one at another site first",
      name));
}

// The same for several workers at once.
void check_layout_after_giving_up(const SiteSizes& before, const SiteSizes& after) {
  if (const Status fits = check_sites(after); before.size() > 2 && check_sites(before) && !fits)
    throw Failure(error(Code::conflict, "without those workers, {}", fits.error().message));
  if (before.size() < 2 || after.size() > 1) return;
  throw Failure(error(Code::conflict,
                      "data must be at two sites, and without those the workers would not be; add one at "
                      "another site first"));
}

// Throws Failure unless all that this worker held is known to be elsewhere.
void check_nothing_goes_with(const Member& leaver, const std::vector<Member>& workers, Worker& worker) {
  const std::vector<std::string> joining = worker.members().joining();
  const Index at_work = std::ranges::count_if(workers, [&](const Member& member) {
    return member.live && !std::ranges::binary_search(joining, member.name);
  });
  std::string objection;
  // A drain that has ended is no proof by itself, since the old copies may have been needed again.
  if (2 * at_work > std::ssize(workers) - std::ssize(joining) ||
      (leaver.draining && has_handed_over(leaver.name, worker.etcd()))) {
    objection = objection_to_forgetting_the_down(worker);
  } else {
    objection =
        "half of the workers or more are down, so it may have the only copy of a job. Start those with their "
        "disks. If they are lost for good, `farsolve remove` them with --force";
  }
  if (!objection.empty())
    throw Failure(error(Code::unavailable, "{} is not removed: {}", leaver.name, objection));
}

}  // namespace

HttpReply Api::health(const HttpRequest&) {
  const control::Quorum quorum = worker_.members().quorum();
  const Member& self = worker_.members().self();
  const Instant lost_at = std::min(quorum_seen_, quorum.cut_off_since.value_or(quorum_seen_));
  return reply_with({{"name", self.name},
                     {"site", self.site},
                     {"quorum", quorum.check().ok()},
                     {"without_quorum_s", quorum.held() ? 0 : (now() - lost_at).count()}});
}

// Of those among them that are live workers.
std::map<std::string, ClusterLog::Handover> Api::hand_over_logs(const std::set<std::string>& leaving,
                                                                Seconds timeout) {
  const std::vector<Member> workers = worker_.members().workers();
  std::map<std::string, ClusterLog::Handover> outcomes;
  for_each_index(std::ssize(workers), kHandoversAtOnce, [&](Index i) {
    if (workers[i].live && leaving.contains(workers[i].name))
      outcomes.emplace(workers[i].name, log_.ask_to_hand_over(workers[i], leaving, timeout));
  }).value();
  return outcomes;
}

HttpReply Api::cluster(const HttpRequest&) {
  // Another worker may just have confirmed a drain or a removal. Without voters, what is known will do.
  if (worker_.members().quorum().held())
    race({[&] { std::ignore = worker_.members().refresh(); }, [] { sleep_for(kTimeToCatchUp); }}).value();
  Json document = cluster_document(worker_);
  if (Json stop = planned_stop_document(worker_.members()); !stop.is_null()) document["planned_stop"] = stop;
  std::set<std::string> drained;
  for (const Json& node : document["nodes"]) {
    if (node["state"] == "drained") drained.insert(node["name"].get<std::string>());
  }
  if (drained.empty()) return reply_with(document);
  for (const auto& [name, outcome] : hand_over_logs(drained, kTimeToLookAtHandover)) {
    if (outcome == ClusterLog::Handover::done) drained.erase(name);
  }
  for (Json& node : document["nodes"]) {
    if (!drained.contains(node["name"].get<std::string>())) continue;
    node["state"] = "draining";
    node["drain_waits_for"] = "no other worker has taken its audit log yet";
  }
  return reply_with(document);
}

std::string Api::objection_to_stop(const std::set<std::string>& names) {
  std::string objection = objection_to_stopping(names, worker_);
  // Their disks may be about to be replaced. But a handover that fails, as on full disks, forbids no restart.
  if (objection.empty()) {
    for (const auto& [name, outcome] : hand_over_logs(names, kTimeToHandOver)) {
      if (outcome == ClusterLog::Handover::under_way)
        objection = fmt::format("{} is still handing over its audit log", name);
    }
  }
  return objection;
}

HttpReply Api::may_stop(const HttpRequest& request) {
  const std::set<std::string> names = nodes_to_stop(request, worker_.members());
  return verdict_on(names, objection_to_stop(names));
}

HttpReply Api::begin_stop(const HttpRequest& request) {
  const Seconds length = length_of_stop(request);
  const std::set<std::string> names = nodes_to_stop(request, worker_.members());
  const std::vector<Member> judged = worker_.members().member_snapshot()->workers;
  std::string objection = objection_to_stop(names);
  if (objection.empty()) {
    request.check_client_waits();
    if (!plan_stop(worker_.members(), names, length, judged))
      objection = "another worker has just come or gone";
  }
  request.remark(fmt::format("may_stop={} for={} site={} nodes={}", objection.empty(),
                             parameter(request, "for"), parameter(request, "site"),
                             parameter(request, "nodes")));
  return verdict_on(names, objection);
}

HttpReply Api::end_stop(const HttpRequest&) {
  end_planned_stop(worker_.members());
  return reply_with();
}

HttpReply Api::estimate(const HttpRequest& request) {
  const Shape shape = shape_in_query(request, parameter(request, "dtype", name_of(pb::FLOAT64)));
  const auto permit = estimates_.acquire(request.caller.name);
  return reply_with(estimate_document(worker_, shape, model_in_query(request),
                                      parameter(request, "precision", "auto"),
                                      parameter(request, "method", "auto"), request.caller.name));
}

HttpReply Api::doctor(const HttpRequest& request) {
  const auto permit = examinations_.acquire(request.caller.name);
  return reply_with(doctor_document(worker_, parameter(request, "force") == "true"));
}

HttpReply Api::discard(const HttpRequest& request) {
  limit_body(request, kMaxPartBytes);
  const auto permit = part_memory_.acquire(request.caller.name, request.content_length);
  part_memory_.receive(permit, request.read_body);
  return reply_with();
}

HttpReply Api::upgrade(const HttpRequest& request) {
  request.remark("except=" + parameter(request, "except"));
  request.check_client_waits();
  const std::string objection = finish_upgrade(worker_.members(), names_in(request, "except"));
  return reply_with({{"finished", objection.empty()},
                     {"reason", objection},
                     {"active_format", worker_.members().active_format()}});
}

HttpReply Api::transfer(const HttpRequest& request) {
  return reply_with({{"arrived", request.arrived_of(request.path[2])}});
}

HttpReply Api::line(const HttpRequest& request) {
  limit_body(request, kKiB);
  const Json document = read_document(request).json;
  const auto amount = [&](const char* key) {
    const double number = document.at(key);
    if (number >= 0 && number < double(kLargestNumber)) return number;
    throw Failure(error(Code::invalid, "{} must be from 0 to {}", key, kLargestNumber));
  };
  pb::LineReport report;
  report.set_sender(document.at("sender").get<std::string>());
  report.set_age_s(amount("age_s")), report.set_busy_s(amount("busy_s"));
  report.set_carried_bytes(Bytes(amount("carried_bytes"))),
      report.set_left_bytes(Bytes(amount("left_bytes")));
  report.set_line_bytes_per_s(amount("line_bytes_per_s"));
  const pb::OtherLineReports heard = line_board_.post(request.peer, request.caller.name, report).value();
  Json others = Json::array();
  for (const pb::LineReport& other : heard.reports()) {
    others.push_back({{"sender", other.sender()},
                      {"age_s", other.age_s()},
                      {"busy_s", other.busy_s()},
                      {"carried_bytes", other.carried_bytes()},
                      {"left_bytes", other.left_bytes()},
                      {"line_bytes_per_s", other.line_bytes_per_s()},
                      {"silent_s", other.silent_s()}});
  }
  return reply_with({{"others", others}});
}

HttpReply Api::drain(const HttpRequest& request) {
  const bool draining = request.method == "POST";
  const std::string key = VersionedChange::of_worker(request.path[2]);
  bool is_on_record = false;
  VersionedChange::spend_if_refused(worker_.etcd(), request, key, [&] {
    const VersionedChange change(worker_.etcd(), request, key);
    // Only so that no drain waits for ever. The store keeps on whom it needs, whatever gets past this.
    const auto check = [&] {
      if (draining) {
        std::vector<Member> workers = worker_.members().member_snapshot()->workers;
        store::check_may_drain(request.path[2], workers).value();
        std::erase_if(workers, [](const Member& worker) { return worker.draining; });
        check_layout_without(request.path[2], workers);
      }
      change.check()();
    };
    auto puts = change.puts();
    if (!draining) puts.push_back({handover_key(request.path[2]), ""});
    worker_.members().set_draining(request.path[2], draining, check, puts, &is_on_record).value();
  });
  return reply_with({{"on_record", is_on_record}});
}

HttpReply Api::remove_worker(const HttpRequest& request) {
  const std::string key = VersionedChange::of_worker(request.path[2]);
  bool is_on_record = false;
  const std::string& name = request.path[2];
  const bool forced = parameter(request, "force") == "true";
  if (forced) request.remark("force=true");
  VersionedChange::spend_if_refused(worker_.etcd(), request, key, [&] {
    // No copy may follow another, since the worker may have come back in between.
    const VersionedChange change(worker_.etcd(), request, key, std::to_string(this_runtime().random()));
    const auto check = [&] {
      const std::vector<Member> workers = worker_.members().member_snapshot()->workers;
      check_layout_without(name, workers);
      const auto leaver = std::ranges::find(workers, name, &Member::name);
      if (!forced && leaver != workers.end() && !leaver->live)
        check_nothing_goes_with(*leaver, workers, worker_);
      change.check()();
    };
    auto puts = change.puts();
    puts.push_back({handover_key(name), ""});
    worker_.members().remove(name, check, puts, &is_on_record).value();
  });
  // It may have died before it handed its logs over, and any other worker may have the only copies left.
  scope_.spawn([this] {
    for (const Member& other : worker_.members().workers()) {
      if (other.live) log_.ask_to_hand_over(other, {}, kTimeToHandOver);
    }
  });
  return reply_with({{"on_record", is_on_record}});
}

HttpReply Api::recover(const HttpRequest& request) {
  const control::Quorum quorum = worker_.members().quorum();
  if (!quorum.held()) quorum.check().value();
  const bool forced = parameter(request, "force") == "true";
  request.remark(fmt::format("force={} without={} import={}", forced, parameter(request, "without"),
                             parameter(request, "import")));
  // Without an authority, anyone can pass for a node anyway.
  const std::string& authority = worker_.config().tls.ca;
  const bool lacks_key =
      !authority.empty() && !net::tls::proves_key(parameter(request, "signature"), authority, request.token);
  const control::Orders orders{names_in(request, "without"), forced, names_in(request, "import"),
                               sha256(request.token), lacks_key};
  // While the voters wait, nothing else gets the cluster going again.
  if (!quorum.recovering && !orders.without.empty()) {
    std::vector<Member> workers = worker_.members().member_snapshot()->workers;
    const SiteSizes before = site_sizes(workers);
    std::erase_if(workers, [&](const Member& one) { return !one.live && orders.without.contains(one.name); });
    check_layout_after_giving_up(before, site_sizes(workers));
  }
  request.check_client_waits();
  std::vector<Conflict> conflicts;
  const std::vector<std::string> jobs = worker_.records().recover(orders, &conflicts).value();
  const auto summary_of = [](const pb::Job& record) -> Json {
    return {{"input_digest", to_hex(record.input_digest())},
            {"result_sha256", to_hex(record.result_sha256())}};
  };
  Json reports = Json::array();
  for (const auto& [kept, overruled, kept_as] : conflicts) {
    Json others = Json::array();
    for (const pb::Job& record : overruled) others.push_back(summary_of(record));
    reports.push_back(
        {{"id", kept.id()}, {"kept", summary_of(kept)}, {"overruled", others}, {"kept_as", kept_as}});
  }
  return reply_with({{"jobs", jobs}, {"conflicts", reports}});
}

}  // namespace farsolve::node
