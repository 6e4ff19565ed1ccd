#include "node/api/documents/stopping.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "core/api/parts.hpp"
#include "farsolve/store.pb.h"
#include "node/jobs/matrix_keeper.hpp"
#include "node/pieces/piece_keeper.hpp"
#include "node/worker/drain_mark.hpp"
#include "store/coding/plan.hpp"

namespace farsolve::node {
namespace {

using Names = std::set<std::string>;

constexpr Index kPingsAtOnce = 64;
constexpr Seconds kPingTimeout{2};
constexpr Seconds kTimeToHearOfVoter{3}, kAskAgainAfter{0.25};
constexpr std::size_t kMostNamed = 8;
constexpr char kMayBeOnTheDown[] =
    "cannot be read, and may be on the named workers that are down. Start those with their disks. If a disk "
    "is lost for good, start its worker with an empty one, or `farsolve remove` it with --force";
constexpr Seconds kTimeToCount{8};
// What load cases read, and what open uploads have stored. The count of protection has neither.
constexpr std::array kUncountedKinds{"matrix", "manifest", "patch", "panel", "rhs", "mark"};

void check_names(const Names& names, const control::MemberSnapshot& member_snapshot,
                 const control::Quorum& quorum) {
  if (names.empty()) throw Failure(error(Code::invalid, "name the nodes that are to stop"));
  for (const std::string& name : names) {
    if (std::ranges::count(member_snapshot.workers, name, &Member::name) == 0 &&
        std::ranges::count(quorum.voters, name, &control::VoterStatus::name) == 0)
      throw Failure(error(Code::not_found, "there is no node {}; see `farsolve cluster`", name));
  }
}

// The workers hear of a voter's return one after another, and none should take back another's yes.
std::vector<std::string> absent_voters(const Names& stopping, Worker& worker) {
  for (const Instant deadline = now() + kTimeToHearOfVoter;; sleep_for(kAskAgainAfter)) {
    std::vector<std::string> absent;
    const std::vector<std::string> voting = worker.etcd().reachable_voters();
    for (const control::VoterStatus& voter : worker.members().quorum().voters) {
      if (!stopping.contains(voter.name) && (!voter.live || std::ranges::count(voting, voter.name) == 0))
        absent.push_back(voter.name);
    }
    if (absent.empty() || now() >= deadline) return absent;
  }
}

// A worker answers once it has read its disk, and a voter once it has caught up with the log.
std::vector<std::string> absent_nodes(const Names& stopping, const control::MemberSnapshot& member_snapshot,
                                      Worker& worker) {
  const std::vector<std::string> voters = absent_voters(stopping, worker);
  std::vector<std::string> absent;
  const Seconds timeout = kPingTimeout + first_contact(std::ssize(member_snapshot.workers));
  for_each_index(std::ssize(member_snapshot.workers), kPingsAtOnce, [&](Index i) {
    const Member& other = member_snapshot.workers[i];
    if (stopping.contains(other.name) || absent.size() >= kMostNamed) return;
    if (!other.live || !worker.services().rpc.call<pb::StoreDone>(other.address, pb::StorePing(), timeout))
      absent.push_back(other.name);
  }).value();
  absent.insert(absent.end(), voters.begin(), voters.end());
  std::ranges::sort(absent);
  return absent;
}

bool keeps_quorum(const Names& stopping, const control::Quorum& quorum) {
  Names voters, sites;
  for (const control::VoterStatus& voter : quorum.voters) {
    if (!stopping.contains(voter.name)) voters.insert(voter.name), sites.insert(voter.site);
  }
  return 2 * voters.size() > quorum.voters.size() && std::ssize(sites) >= quorum.needed_sites;
}

// Of those, only the last copies are in the way, and they are looked for apart.
store::Protection protection_without_caches(Worker& worker) {
  return worker.required_data().protection(RequiredData::Reading::fresh, RequiredData::Caches::left_out);
}

// `stopping` counts the live ones. Those that are down are in no count, but may have what the others lack.
std::string objection_of_store(Index stopping, bool some_are_down, const store::Protection& protection) {
  if (!protection.complete) return "the store is still counting its blocks";
  if (protection.unreadable > 0 && some_are_down)
    return fmt::format("{} blocks {}", protection.unreadable, kMayBeOnTheDown);
  if (protection.unreadable > 0) return fmt::format("{} blocks cannot be read", protection.unreadable);
  if (stopping > 1 && protection.unacknowledged_jobs > 0)
    return "a job that is not acknowledged yet can spare only 1 worker";
  // One worker of a tiny cluster must be able to restart, although nothing covers for it.
  const bool is_as_safe_as_can_be = protection.wanted_tolerance == 0 && protection.under_protected == 0;
  if (stopping <= protection.tolerance || (stopping == 1 && is_as_safe_as_can_be)) return {};
  return fmt::format("some blocks can spare only {} workers", protection.tolerance);
}

// For blocks that cannot be read although every worker is live.
std::string advice_on_gaps(RequiredData& required) {
  std::set<std::string> ids;
  race({[&] { ids = required.jobs_with_gaps(kMostNamed); }, [] { sleep_for(kTimeToCount); }}).value();
  if (ids.empty()) return {};
  return fmt::format(
      ". Among the jobs that need them: {}. If workers that were given up may have them, take those back "
      "with "
      "`farsolve recover --import`. Otherwise send a lost input again, or delete the job",
      fmt::join(ids, ", "));
}

std::string objection_of_uncounted(const std::vector<Member>& stopping, store::Store& store,
                                   control::JobTable& table) {
  using Care = store::Store::Care;
  // An open load case keeps the matrix of a job that has ended, but gives it no parity. A provisional job's
  // may lack second copies too.
  const auto care_of = [&](const std::string& bucket) {
    const auto name = parse_bucket_name(bucket);
    if (!name) return Care::elsewhere;
    const auto job = table.get(name->job_id);
    if (!job && job.error().code == Code::not_found) return Care::last_copies;  // a model's file
    if (control::has_ended(job->state()) || job->has_provisional()) return Care::as_cache;
    return name->kind == "panel" ? Care::elsewhere : Care::last_copies;
  };
  std::string objection;
  std::vector<std::string> prefixes;
  for (const char* kind : kUncountedKinds) prefixes.push_back(bucket_name(kind, ""));
  // They can have shares on record.
  for (const auto uploads = table.uploads(control::Freshness::confirmed).value();
       const auto& upload : uploads)
    prefixes.push_back(bucket_name(kRecordKind, upload.id));
  for_each_index(std::ssize(prefixes), kPingsAtOnce, [&](Index i) {
    const Status secured = store.secure_without(prefixes[i], stopping, care_of);
    if (!secured) objection = secured.error().message;
  }).value();
  return objection;
}

std::string objection_of_pieces(const std::vector<Member>& leaving, Rpc& rpc) {
  Names names;
  for (const Member& leaver : leaving) names.insert(leaver.name);
  std::string objection;
  for_each_index(std::ssize(leaving), std::max<Index>(1, std::ssize(leaving)), [&](Index i) {
    if (const Status handed = ask_to_hand_over_pieces(rpc, leaving[i], names); !handed)
      objection = handed.error().message;
  }).value();
  return objection;
}

// Nothing lists the pieces that an upload should have. So only a drain that has ended proves that a worker
// has no last copy of one.
std::string objection_of_pieces_on_the_down(Worker& worker) {
  const auto may_have_some = [&](const Member& member) {
    return !member.live && !(member.draining && has_handed_over(member.name, worker.etcd()));
  };
  if (std::ranges::none_of(worker.members().workers(), may_have_some)) return {};
  for (const auto uploads = worker.table().uploads(control::Freshness::confirmed).value();
       const auto& upload : uploads) {
    const auto job = worker.table().get(upload.id);
    if (!job && job.error().code == Code::not_found) continue;
    if (job->state() == pb::UPLOADING && job->sent_in_pieces() &&
        !std::ranges::all_of(job->uploads(), &pb::Upload::rereadable)) {
      return fmt::format(
          "the workers that are down may have the last copy of blocks of the open upload {}. Start them, or "
          "commit or cancel that job",
          upload.id);
    }
  }
  return {};
}

std::string objection_for_the_down(Worker& worker) {
  const auto gapped = capture([&] {
    return matrices_with_gaps(worker.table().matrices(), worker.store(), worker.members().workers(),
                              worker.config().settings);
  });
  if (!gapped) return "the stored matrices cannot be counted now: " + gapped.error().message;
  if (gapped->empty()) return objection_of_pieces_on_the_down(worker);
  return fmt::format("parts of {} stored matrices {}", gapped->size(), kMayBeOnTheDown);
}

// Restarts that follow each other too closely would have a job replay tiles for as long as they go on.
std::string objection_of_jobs(control::JobTable& table) {
  for (const control::QueuePlace& place : table.queue(control::Freshness::confirmed).value()) {
    if (!place.running) continue;
    const pb::Job job = table.get(place.id).value();
    const bool catching_up =
        !job.recoveries().empty() && job.progress().step() <= job.recoveries().rbegin()->resumed_from_step();
    if (job.state() == pb::RUNNING && (catching_up || !job.reason().empty()))
      return fmt::format("job {} is still recovering", place.id);
  }
  return {};
}

}  // namespace

// What is stored now may spare more workers than the next job can. But one worker, or one site, must be able
// to restart in any cluster, and every block has a copy at another site.
//
// The voters' decisions must be saved by enough of the workers that are not joining. So a newcomer that stays
// is of no help yet, and one that is named may have joined by the time it stops.
std::string objection_of_new_jobs(const Names& names, const std::vector<Member>& workers,
                                  const std::vector<std::string>& joining) {
  Index counted = 0, away = 0, stopping = 0;
  Names sites_away, sites_left;
  for (const Member& member : workers) {
    const bool is_named = names.contains(member.name);
    if (!is_named && std::ranges::binary_search(joining, member.name)) continue;
    ++counted;
    (is_named ? sites_away : sites_left).insert(member.site);
    away += is_named;
    stopping += is_named && member.live;
  }
  if (stopping == 1 || sites_away.size() == 1) return {};
  const Index minority = (counted - 1) / 2;
  const Index needed = store::least_live(store::ClusterMap(workers));
  const Index spare = std::min(minority, std::ssize(workers) - needed);
  const char* const remark =
      counted < std::ssize(workers) ? ", and cannot count on those that are joining" : "";
  if (away > spare)
    return fmt::format("new jobs can spare only {} workers, down ones included{}", spare, remark);
  return sites_left.size() < 2 ? fmt::format("new jobs need workers at two sites{}", remark) : "";
}

std::string objection_to_stopping(const Names& names, Worker& worker) {
  const control::Quorum quorum = worker.members().quorum();
  quorum.check().value();
  const control::MemberSnapshot member_snapshot = worker.members().member_snapshot().value();
  check_names(names, member_snapshot, quorum);
  if (!keeps_quorum(names, quorum)) return "the other voters would not be a quorum";
  if (const auto absent = absent_nodes(names, member_snapshot, worker); !absent.empty())
    return fmt::format("no word from {}", fmt::join(absent, ", "));

  std::vector<Member> workers = member_snapshot.workers;
  std::erase_if(workers, [&](const Member& member) { return !names.contains(member.name); });
  if (workers.empty()) return {};
  const store::Protection protection = protection_without_caches(worker);
  // One that has come back meanwhile may be in that count.
  for (const Member& latest : worker.members().workers()) {
    const auto named = std::ranges::find(workers, latest.name, &Member::name);
    if (named != workers.end() && latest.live) named->live = true;
  }
  const bool some_are_down = std::erase_if(workers, [](const Member& member) { return !member.live; }) > 0;
  std::string objection = objection_of_store(std::ssize(workers), some_are_down, protection);
  if (protection.complete && protection.unreadable > 0 && !some_are_down)
    objection += advice_on_gaps(worker.required_data());
  if (objection.empty() && some_are_down) objection = objection_for_the_down(worker);
  if (workers.empty()) return objection;
  if (objection.empty())
    objection = objection_of_new_jobs(names, member_snapshot.workers, worker.members().joining());
  // Pieces come first, since they may turn into blocks.
  if (objection.empty()) objection = objection_of_pieces(workers, worker.services().rpc);
  if (objection.empty()) objection = objection_of_uncounted(workers, worker.store(), worker.services().jobs);
  return objection.empty() ? objection_of_jobs(worker.services().jobs) : objection;
}

Drains state_of_drains(Worker& worker, const store::Protection& protection) {
  std::vector<Member> leaving = worker.members().workers();
  const bool some_are_down = std::erase_if(leaving, [](const Member& member) { return !member.live; }) > 0;
  std::erase_if(leaving, [](const Member& member) { return !member.draining; });
  if (leaving.empty()) return {};
  // The figures count on the old copies of those that the store has had to keep on.
  const store::ClusterMap cluster_map(worker.members().workers());
  control::Transaction unmark;
  for (const Member& leaver : leaving) {
    if (!cluster_map.find(leaver.name)->draining)
      unmark.erasures.push_back(control::KeyRange::only(handover_key(leaver.name)));
  }
  if (!unmark.erasures.empty() && worker.members().quorum().check())
    std::ignore = worker.etcd().commit(unmark);
  // They may have fragments that the others will need when they return.
  if (some_are_down && (!protection.complete || protection.unreadable > 0)) {
    return {{},
            protection.complete
                ? fmt::format("{} blocks cannot be read, and so not be copied, while other workers are down",
                              protection.unreadable)
                : objection_of_store(0, true, protection)};
  }
  if (const Status quorum = worker.members().quorum().check(); !quorum) return {{}, quorum.error().message};
  std::vector<control::Entry> marks(leaving.size());
  const Status begun = for_each_index(std::ssize(leaving), kPingsAtOnce, [&](Index i) {
    marks[i] = begin_check_of_drain(leaving[i].name, worker.etcd());
  });
  if (!begun) return {{}, begun.error().message};
  Drains drains{{}, objection_of_pieces(leaving, worker.services().rpc)};
  if (drains.obstacle.empty()) drains.drained = worker.store().drained_workers(&drains.obstacle);
  const Status noted = for_each_index(std::ssize(leaving), kPingsAtOnce, [&](Index i) {
    const std::string& name = leaving[i].name;
    if (std::ranges::binary_search(drains.drained, name) && !mark_as_drained(marks[i], worker.etcd()))
      std::erase(drains.drained, name);
  });
  if (!noted) return {{}, noted.error().message};
  if (drains.obstacle.empty()) drains.obstacle = "the store still needs it";
  return drains;
}

std::string objection_to_forgetting_the_down(Worker& worker) {
  store::Protection protection = protection_without_caches(worker);
  for (const Instant deadline = now() + kTimeToCount; !protection.complete && now() < deadline;)
    sleep_for(kAskAgainAfter), protection = protection_without_caches(worker);
  if (!protection.complete || protection.unreadable > 0) return objection_of_store(0, true, protection);
  return objection_for_the_down(worker);
}

}  // namespace farsolve::node
