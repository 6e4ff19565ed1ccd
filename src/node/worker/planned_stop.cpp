#include "node/worker/planned_stop.hpp"

#include <spdlog/spdlog.h>

#include "control/etcd/keys.hpp"
#include "control/membership/generations.hpp"

namespace farsolve::node {
namespace {

using control::KeyRange;

constexpr char kPlannedStopKey[] = "planned-stop";

control::KeyValue& etcd_of(control::Membership& members) { return members.history().believed(); }

// A worker's mark also tells of a restart that nobody saw, and of lost pieces.
std::string troubled_worker(const pb::PlannedStop& stop, const std::vector<Member>& workers) {
  std::set<std::string> troubled;
  for (const auto& [name, mark] : stop.disk_marks()) {
    const auto worker = std::ranges::lower_bound(workers, name, {}, &Member::name);
    if (worker == workers.end() || worker->name != name || !worker->live || worker->disk_mark != mark)
      troubled.insert(name);
  }
  return troubled.empty() ? "" : *troubled.begin();
}

// This worker's view may be older than the notice, so what it suggests is asked again.
std::string troubled_node(const pb::PlannedStop& stop, control::Membership& members) {
  if (!troubled_worker(stop, members.workers()).empty()) {
    const std::string name = troubled_worker(stop, members.member_snapshot()->workers);
    if (!name.empty()) return name;
  }
  for (const control::VoterStatus& voter : members.quorum().voters) {
    if (voter.live || std::ranges::count(stop.nodes(), voter.name) > 0) continue;
    if (std::ranges::count(etcd_of(members).reachable_voters(), voter.name) == 0) return voter.name;
  }
  return {};
}

}  // namespace

bool plan_stop(control::Membership& members, const std::set<std::string>& nodes, Seconds duration,
               const std::vector<Member>& judged) {
  pb::PlannedStop stop;
  stop.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  for (const Member& worker : judged) {
    if (!nodes.contains(worker.name)) (*stop.mutable_disk_marks())[worker.name] = worker.disk_mark;
  }
  if (!troubled_worker(stop, members.member_snapshot()->workers).empty()) return false;
  stop.set_until_s(this_runtime().cluster_time_s() + duration.count());
  etcd_of(members).commit({.puts = {{kPlannedStopKey, control::encode(stop)}}}).value();
  return true;
}

void end_planned_stop(control::Membership& members) {
  etcd_of(members).commit({.erasures = {KeyRange::only(kPlannedStopKey)}}).value();
}

std::optional<pb::PlannedStop> planned_stop(control::Membership& members) {
  const control::Entry entry = etcd_of(members).peek({{KeyRange::only(kPlannedStopKey)}})->single(0);
  auto stop = control::decode<pb::PlannedStop>(entry);
  if (entry.modified == 0 || this_runtime().cluster_time_s() >= stop.until_s()) return std::nullopt;
  if (!stop.ended_by().empty()) return stop;
  stop.set_ended_by(troubled_node(stop, members));
  if (stop.ended_by().empty()) return stop;
  const auto noted = etcd_of(members).commit({.conditions = {{kPlannedStopKey, entry.modified}},
                                              .puts = {{kPlannedStopKey, control::encode(stop)}}});
  if (noted && noted->held)
    spdlog::warn("Repair no longer waits for the planned stop, since {} has had a fault", stop.ended_by());
  return stop;
}

void excuse_planned_absences(Rpc& rpc, control::Membership& members) {
  const auto service = rpc.serve<pb::AskExcused, pb::Excused>([&members](const pb::AskExcused&, Buffer) {
    pb::Excused excused;
    if (const auto stop = planned_stop(members); stop && stop->ended_by().empty())
      *excused.mutable_nodes() = stop->nodes();
    return With{excused};
  });
  Signal().wait([] { return false; });
}

}  // namespace farsolve::node
