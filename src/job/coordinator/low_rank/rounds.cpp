#include "job/coordinator/low_rank/rounds.hpp"

#include <cmath>
#include <numeric>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/protocol/hold_points.hpp"
#include "scheduler/low_rank_cost_model.hpp"

namespace farsolve::job::low_rank {
namespace {

namespace numerics = numeric::low_rank::skeleton;
using lu::skeleton::Report;

constexpr Seconds kQuiet{0.15}, kRetryInterval{0.2};
// In a larger group the coordinator takes no task, since every level waits for it.
constexpr Index kMostWorkersWithCoordinator = 8;
// A group is busy for one round in five, so a thread can take more than one before twins delay each other.
// Beyond that they pay only if workers pause.
constexpr double kMostGroupsForFreeTwins = 1.5;
constexpr double kRootDensity = 0.5;

Holders by_number(const std::map<Index, std::vector<WorkerId>>& held, Index groups) {
  Holders holders(groups);
  for (const auto& [number, workers] : held) holders.at(number) = workers;
  return holders;
}

}  // namespace

Rounds::Rounds(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group,
               const Checkpoint& checkpoint, const RecoveredState& recovered, const Tiling& tiling)
    : services_(services),
      job_journal_(job_journal),
      worker_group_(worker_group),
      checkpoint_(checkpoint),
      recovered_(recovered),
      starts_(tiling.starts),
      plan_(origin_of(tiling), tiling.starts) {
  if (!recovered.links.empty()) {
    wire::GetLinks request;
    request.set_epoch(job_journal.epoch());
    const auto ask = [&](WorkerId worker) {
      return worker_group.peers().call<wire::Done>(worker, request)->payload;
    };
    const Result<Buffer> joined =
        recovered.with_links.empty()
            ? services.store.get_blob(checkpoint.head().links())
            : worker_group.peers().ask_any(worker_group.peers().nearest_first(recovered.with_links), {kQuiet},
                                           ask);
    for (const Buffer& link : split_buffers(joined.value(), std::ssize(recovered.links))) plan_.add(link);
    validate(plan_.digests() == recovered.links, "the links are those that were asked for");
    probe(plan_.root() ? "rounds.took_up_all_links" : "rounds.took_up_some_links");
  }
  for (const auto* held : {&recovered.outcomes, &recovered.group_factors})
    validate(held->empty() || (held->begin()->first >= 0 && held->rbegin()->first < plan_.groups()),
             "a group is in one of the levels");
  keepers_ = by_number(recovered.group_factors, plan_.groups());
}

bool Rounds::need_strips() const {
  const bool saved = checkpoint_.head().group_factors_size() == plan_.groups();
  return !plan_.root() || (!saved && std::ssize(recovered_.group_factors) < plan_.groups());
}

bool Rounds::fit(Bytes compressed) const {
  const std::vector<lu::WorkerSlot> slots = worker_group_.worker_slots();
  double threads = 0, least_memory = INFINITY;  // for each thread
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    const auto own = double(slots[worker].threads);
    threads += own;
    if (own > 0) least_memory = std::min(least_memory, double(worker_group_.members()[worker].memory) / own);
  }
  return scheduler::low_rank::rounds_fit(double(compressed), least_memory * threads);
}

wire::StartRounds Rounds::start(const Holders& strips, Bytes compressed) {
  wire::StartRounds start;
  start.set_epoch(job_journal_.epoch());
  start.set_coordinator(worker_group_.self());
  start.set_links(std::ssize(plan_.links()));
  start.set_lot(job_journal_.attempt().factors());
  for (const lu::WorkerSlot& slot : worker_group_.worker_slots()) start.add_threads(slot.threads);
  if (worker_group_.size() - std::ranges::count(start.threads(), 0) > kMostWorkersWithCoordinator)
    start.set_threads(int(worker_group_.self()), 0);
  const double groups_per_thread =
      double(plan_.blocks(0)) / double(std::reduce(start.threads().begin(), start.threads().end()));
  start.set_twins(services_.settings.twins != 0 &&
                  (groups_per_thread <= kMostGroupsForFreeTwins ||
                   worker_group_.paused_share() >= services_.settings.least_paused_share));
  encode_holders(strips, *start.mutable_strips());
  encode_holders(by_number(recovered_.outcomes, plan_.groups()), *start.mutable_outcomes());
  encode_holders(keepers_, *start.mutable_group_factors());
  for (Index number = 0; const pb::Blob& blob : checkpoint_.head().group_factors()) {
    validate(number < plan_.groups(), "a saved group is in one of the levels");
    *start.add_checkpoint() = keepers_[number++].empty() ? blob : pb::Blob();
  }
  *start.mutable_saved_outcomes() = checkpoint_.early().outcomes();
  *start.mutable_saved_merges() = checkpoint_.early().merges();
  start.set_compressed_bytes(compressed);
  for (const auto& [number, workers] : recovered_.outcomes) eliminated_.insert(number);
  hosts_.emplace(start, worker_group_.peers(), plan_);
  return start;
}

bool Rounds::run(const std::vector<std::vector<Index>>& ranks,
                 const std::function<void()>& once_most_are_idle) {
  for (Index number = 0; number < std::ssize(plan_.links()); ++number) publish(number);
  if (plan_.root()) return true;
  Contacts contacts(plan_.blocks(0));
  for (Index strip = 0; strip < contacts.groups(); ++strip) contacts.add_strip(strip, ranks.at(strip));
  if (plan_.levels() == 0) {
    const numerics::Options options = skeleton_options(job_journal_.attempt());
    Buffer link;
    offload(Lane::io, [&] { link = plan_.opening(numerics::plan_level(options, 0, starts_, contacts)); });
    add_link(link);
  }
  for (Index level = 0; level < plan_.levels(); ++level) {
    if (plan_.is_closed(level)) {
      contacts = contacts.merged(plan_.merger(level).members);
      continue;
    }
    const Instant began = now();
    job_journal_.begin_activity(fmt::format("running the skeleton rounds of level {}", level + 1));
    Reports reports(plan_.blocks(level));
    std::vector<double> ends_s;
    const auto round_ended = [&] {
      ends_s.push_back((now() - began).count());
      if (level > 0) once_most_are_idle();
    };
    if (!eliminate(level, reports, round_ended)) return false;
    if (level == 0) wait_while_held(job_journal_.job().id(), "rounds", services_.directory.self().name);
    close(level, reports, contacts);
    JobLog{job_journal_.job().id(), job_journal_.epoch()}.info(
        "{} rounds of {} groups left {} of {} unknowns, in {:.2f} s. The rounds ended after {:.2f} s",
        plan_.rounds_of(level).size(), plan_.blocks(level), plan_.merger(level).tiling().n(),
        plan_.level(level).starts.back(), (now() - began).count(), fmt::join(ends_s, ", "));
  }
  return true;
}

// Twins are asked at once. A call that fails is made again, until all the hosts are lost.
Report Rounds::report_of(GroupId id) {
  const Need need{{Kind::elimination, id.level, id.group}, {lu::skeleton::kDigest, lu::skeleton::kReport}};
  const auto ask = [&](WorkerId host) {
    return worker_group_.peers().call<wire::Done>(host, request_for(job_journal_.epoch(), need))->payload;
  };
  for (;; sleep_for(kRetryInterval)) {
    const Result<Buffer> reply = worker_group_.peers().ask_any(hosts_->candidates(id, kAtOnce), ask);
    const bool may_pass = !reply && is_fault_of_peer(reply.error());
    if (!may_pass || !survive())
      return Report::decode(plan_.level(id.level), id.group,
                            split_buffers(reply.value(), std::ssize(need.items)));
  }
}

void Rounds::add_link(const Buffer& link) {
  plan_.add(link);
  if (!survive()) throw Failure(error(Code::unavailable, "all the hosts of a skeleton task are lost"));
  publish(std::ssize(plan_.links()) - 1);
}

void Rounds::publish(Index number) {
  wire::AddLink request;
  request.set_epoch(job_journal_.epoch());
  request.set_number(number);
  worker_group_.peers().call<wire::Done>(worker_group_.self(), request, plan_.links()[number]).value();
}

bool Rounds::eliminate(Index number, Reports& reports, const std::function<void()>& round_ended) {
  const Level& level = plan_.level(number);
  const std::vector<std::vector<Index>> rounds = plan_.rounds_of(number);
  Signal reported;
  const auto ask_for = [&](Index group) {
    reports[group] = report_of({number, group});
    eliminated_.insert(plan_.number_of({number, group}));
    reported.notify();
  };
  const auto ask_for_all = [&] {
    std::vector<Index> in_order;
    for (const std::vector<Index>& round : rounds)
      in_order.insert(in_order.end(), round.begin(), round.end());
    for_each_index(level.groups(), level.groups(), [&](Index i) { ask_for(in_order[i]); }).value();
    reported.wait([] { return false; });
  };
  bool pays = true;
  const auto follow = [&] {
    pb::Attempt& attempt = job_journal_.attempt();
    for (Index round = 0; pays && round < std::ssize(rounds); ++round) {
      std::vector<numerics::Survivors> survivors;
      for (const Index group : rounds[round]) {
        reported.wait([&] { return reports[group].has_value(); });
        survivors.push_back(reports[group]->survivors);
      }
      round_ended();
      pays = number > 0 || round > 0 || numerics::pays(level, survivors);
      attempt.set_skeleton_rounds(
          std::max(attempt.skeleton_rounds(), plan_.rounds_before(number) + round + 1));
    }
  };
  race({ask_for_all, follow}).value();
  return pays;
}

void Rounds::close(Index number, const Reports& known, Contacts& contacts) {
  const Level& level = plan_.level(number);
  std::vector<Report> reports;
  std::vector<numerics::Survivors> survivors;
  std::vector<lu::skeleton::Seal> seals;
  for (const std::optional<Report>& report : known)
    reports.push_back(*report), survivors.push_back(report->survivors), seals.push_back(report->seal);
  if (!are_of_one_history(level, reports))
    throw Failure(error(Code::conflict, "a task of level {} gave two results", number + 1));
  Buffer link;
  offload(Lane::io, [&] {
    const lu::skeleton::Merger merger = numerics::plan_merger(level, contacts, std::move(survivors));
    contacts = contacts.merged(merger.members);
    link = plan_.closing(merger, seals, numerics::next_level(level, merger, contacts));
  });
  add_link(link);
}

Bytes Rounds::root_bytes() const {
  const pb::Attempt& attempt = job_journal_.attempt();
  const double entries = kRootDensity * double(plan_.root()->n()) * double(plan_.root()->n());
  return std::min(attempt.compressed_bytes(),
                  Bytes(entries * double(numbers_per_entry(attempt.dtype()) * attempt.bits() / 8)));
}

void Rounds::place_shelves(TeamSize size, Team& team) const {
  Holders keepers = keepers_;
  keepers.resize(plan_.groups());
  const Bytes memory = std::ranges::min(worker_group_.members(), {}, &Member::memory).memory;
  lu::skeleton::place_shelves(worker_group_.worker_slots(), plan_, keepers, {root_bytes(), memory}, size,
                              worker_group_.self(), team);
}

// A saver answers late, and the coordinator's site serves its triangular solves.
std::vector<WorkerId> Rounds::savers_of(Index number) {
  std::vector<WorkerId> savers = hosts_->keepers(number);
  std::ranges::copy(hosts_->of(plan_.group_at(number)).ready, std::back_inserter(savers));
  std::ranges::stable_partition(savers, [this](WorkerId one) { return !worker_group_.peers().is_near(one); });
  std::ranges::copy(hosts_of(plan_.group_at(number)), std::back_inserter(savers));
  return savers;
}

std::vector<WorkerId> Rounds::hosts_of(GroupId id) {
  std::vector<WorkerId> workers;
  if (!hosts_) return workers;
  for (const Candidate& host : hosts_->candidates(id, kAtOnce)) workers.push_back(host.worker);
  return workers;
}

}  // namespace farsolve::job::low_rank
