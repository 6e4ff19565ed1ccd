#include "tests/simulation/faults/faults.hpp"

#include <spdlog/spdlog.h>

#include <array>

#include "control/etcd/keys.hpp"
#include "farsolve/compression.pb.h"
#include "farsolve/history.pb.h"
#include "farsolve/parts.pb.h"
#include "farsolve/store.pb.h"
#include "job/protocol/wire.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

namespace wire = job::wire;

constexpr Index kMostFaults = 8;
constexpr Seconds kLongTriggerWait{40};
constexpr Seconds kBriefPause{2};
// Two pauses of one node that come closer than this are one long one.
constexpr Seconds kBetweenBriefPauses{1.5};
constexpr Seconds kTimeToRebuild{20};
constexpr double kCrawl = 200;
constexpr Seconds kTimeToRejoin{10};
constexpr double kChanceOfFork = 0.15;

// A stage of a job's life, and about how many such moments it has for each worker.
struct Aim {
  std::uint64_t kind;
  double events;
};

template <class Message>
Aim at(double events) {
  return {Event::kind_of<Message>(), events};
}

const std::vector<Aim>& aims() {
  static const std::vector<Aim> aims{at<pb::StoreWrite>(60),   {Event::kind_of(Event::kAcknowledgement), 0},
                                     at<wire::Fence>(1),       at<wire::Prepare>(1),
                                     at<wire::InputPass>(4),   at<wire::PartRows>(4),
                                     at<wire::Start>(1),       at<wire::Piece>(10),
                                     at<wire::Piece>(60),      at<wire::Piece>(60),
                                     at<wire::Poll>(20),       at<wire::GetPatch>(2),
                                     at<wire::Contribute>(30), at<wire::EndEpoch>(1),
                                     at<wire::ReadParts>(8)};
  return aims;
}

const std::vector<Aim>& low_rank_aims() {
  static const std::vector<Aim> aims{
      at<pb::StoreWrite>(60),     at<wire::Fence>(1),        at<wire::PrepareLowRank>(1),
      at<wire::GetScales>(4),     at<wire::ReadRuns>(2),     at<wire::StartTeam>(1),
      at<wire::GetStripTiles>(2), at<wire::GetPanel>(3),     at<wire::GetPanel>(15),
      at<wire::SavePanel>(1),     at<wire::SavePanel>(1),    at<wire::Poll>(20),
      at<wire::SweepSlab>(1),     at<wire::SweepSlab>(3),    at<wire::EndEpoch>(1),
      at<wire::ReadParts>(8),     at<wire::MakeStrip>(2),    at<wire::ReadRuns>(40),
      at<wire::CopyStrip>(2),     at<wire::GetFineTiles>(2), at<wire::MultiplyPatch>(4),
      at<wire::KeepSlice>(6)};
  return aims;
}

const std::vector<Aim>& rounds_aims() {
  static const std::vector<Aim> aims{
      at<wire::StartRounds>(1), at<wire::GetResults>(1), at<wire::GetLink>(2),     at<wire::GetResults>(5),
      at<wire::GetResults>(40), at<wire::SaveGroup>(2),  at<wire::SweepGroups>(10)};
  return aims;
}

}  // namespace

const std::vector<Faults::Kind> Faults::kKinds{&Faults::crash,
                                               &Faults::crash,
                                               &Faults::crash,
                                               &Faults::crash_several,
                                               &Faults::crash_voter,
                                               &Faults::cut_all_power,
                                               &Faults::pause_briefly,
                                               &Faults::pause_long,
                                               &Faults::skew_clock,
                                               &Faults::drain,
                                               &Faults::wipe,
                                               &Faults::wipe,
                                               &Faults::roll_back,
                                               &Faults::corrupt,
                                               &Faults::fill_disks,
                                               &Faults::cut_site,
                                               &Faults::cut_site,
                                               &Faults::cut_worker,
                                               &Faults::cut_link,
                                               &Faults::split_in_halves,
                                               &Faults::flap,
                                               &Faults::delay_packets,
                                               &Faults::reset_connections};

Faults::Faults(Cluster& cluster, const Scenario& scenario, FaultBudget& fault_budget)
    : cluster_(cluster),
      world_(cluster.world()),
      scenario_(scenario),
      fault_budget_(fault_budget),
      rng_(scenario.fault_seed) {}

void Faults::run() {
  if (scenario_.fault_level == FaultLevel::calm) return;
  if (scenario_.hides_fault_in_move) return hide_in_move();
  if (scenario_.drains_many) return drain_many();
  if (scenario_.newcomers > 0) return grow();
  if (scenario_.directed_fault != DirectedFault::none) inflict_directed_fault();
  // A run that keeps to a few kinds reaches states that a mix of all would cut short.
  std::vector<Kind> kinds = rng_.shuffled(kKinds);
  // Old disks of voters and of workers, with the rest of both away, are a consistent past that nothing can
  // expose.
  if (scenario_.rewinds_voters) std::erase(kinds, &Faults::roll_back);
  kinds.resize(rng_.from_to(1, 8));
  for (Index left = scenario_.low_rank ? rng_.below(4) : 0; left > 0; --left)
    kinds.push_back(rng_.pick(kLowRankKinds));
  if (scenario_.conditions.routed)
    kinds.insert(kinds.end(), {&Faults::cut_link, &Faults::spoil_link, &Faults::flap, &Faults::slow_disk});
  if (scenario_.fails_disks) kinds.resize(2 * kinds.size(), &Faults::fail_disks);
  if (scenario_.fault_level == FaultLevel::brief_pauses) kinds = {&Faults::pause_briefly};

  if (scenario_.strikes_only_copy)
    strike_only_copy();
  else if (scenario_.defers_parity && scenario_.fault_level == FaultLevel::storm && rng_.happens(0.6))
    strike_provisional_job();
  if (scenario_.isolates_coordinator) isolate_coordinator();
  if (scenario_.wipes_team) wipe_team_after_checkpoint();
  if (scenario_.haunts_next_epoch) haunt_next_epoch();
  Scope underway;
  if (scenario_.loses_voters) underway.spawn([this] { lose_voters(); });
  if (scenario_.rewinds_voters) underway.spawn([this] { rewind_voters(); });
  if (scenario_.fault_level == FaultLevel::storm && (rng_.happens(kChanceOfFork) || scenario_.forks_history))
    underway.spawn([this] { fork_history(); });
  if (scenario_.fault_level == FaultLevel::storm && scenario_.wipes_witnesses)
    underway.spawn([this] { wipe_witnesses(); });
  if (scenario_.damages_voters) underway.spawn([this] { damage_voters(); });
  if (scenario_.twins_differ) underway.spawn([this] { make_twins_differ(); });
  if (scenario_.strikes_helpers) underway.spawn([this] { strike_helpers(); });
  if (scenario_.has_stragglers) {
    Node* victim = await(at<wire::GetTile>(0).kind, rng_.from_to(1, 3), kLongTriggerWait);
    if (victim) underway.spawn([this, victim, strike = rng_.pick(kinds)] { (this->*strike)(*victim); });
  }
  for (Index left = rng_.from_to(1, kMostFaults); left > 0; --left) {
    Node& victim = await_trigger();
    underway.spawn([this, &victim, strike = rng_.pick(kinds)] { (this->*strike)(victim); });
  }
  underway.join();
  if (scenario_.directed_fault == DirectedFault::lost_input && !fault_budget_.gone().empty())
    give_up_the_gone_if_awaited();
}

void Faults::on_event(const Event& event) {
  if (at_once_) at_once_(event);
  if (scenario_.low_rank) follow_team(event);
  if (scenario_.twins_differ) alter_numbers(event);
  for (Trigger* trigger : triggers_) {
    if (event.kind != trigger->kind || --trigger->events_left != 0) continue;
    trigger->victim = &world_.node(rng_.happens(0.5) ? event.from : event.to);
    sprung_.notify();
  }
}

world::Node* Faults::await(std::uint64_t kind, Index events, Seconds timeout) {
  Trigger trigger{kind, events};
  triggers_.push_back(&trigger);
  const std::shared_ptr<void> listed(nullptr, [&](void*) { std::erase(triggers_, &trigger); });
  sprung_.wait_for(timeout, [&] { return trigger.victim != nullptr; });
  return trigger.victim;
}

world::Node& Faults::await_trigger() {
  const Aim aim = rng_.pick(scenario_.rounds && rng_.happens(0.6) ? rounds_aims()
                            : scenario_.low_rank                  ? low_rank_aims()
                                                                  : aims());
  Node* victim = await(aim.kind, 1 + Index(rng_.between(0, aim.events * std::ssize(cluster_.workers()))));
  if (!victim) victim = rng_.pick(cluster_.workers());
  if (rng_.happens(0.5)) sleep_for(Seconds(rng_.across(0.001, 0.5)));

  return coordinator() && rng_.happens(0.25) ? *coordinator() : *victim;
}

world::Node* Faults::coordinator() {
  const auto role = cluster_.etcd().entries(control::KeyRange::only(control::kCoordinatorKey));
  return role.empty() ? nullptr : &world_.node(role[0].value);
}

std::uint64_t Faults::preparation() const {
  return scenario_.low_rank ? Event::kind_of<wire::PrepareLowRank>() : Event::kind_of<wire::Prepare>();
}

std::uint64_t Faults::start() const {
  return scenario_.low_rank ? Event::kind_of<wire::StartTeam>() : Event::kind_of<wire::Start>();
}

void Faults::note(std::string_view fault, std::string_view victims, bool lasting) {
  const std::string name = fmt::format("fault.{}{}", fault, lasting ? "_for_good" : "");
  probe(name);
  spdlog::warn("{} {}", name, victims);
}

std::string Faults::names_of(const Nodes& nodes) {
  std::vector<std::string> names;
  for (const Node* node : nodes) names.push_back(node->name());
  return fmt::format("{}", fmt::join(names, " "));
}

// From less than any timeout to more than most.
Seconds Faults::a_while() {
  return Seconds(rng_.happens(0.05) ? rng_.between(60, 130) : rng_.across(0.1, 30));
}

Faults::Nodes Faults::with_others(Node& victim, Index most) {
  Nodes nodes = rng_.shuffled(cluster_.workers());
  std::iter_swap(nodes.begin(), std::ranges::find(nodes, &victim));
  nodes.resize(most <= 1 || rng_.happens(0.5) ? std::max<Index>(1, most) : rng_.from_to(1, most));
  return nodes;
}

std::string Faults::another_site(const std::string& than) {
  Names sites = kSites;
  std::erase(sites, than);
  return rng_.pick(sites);
}

void Faults::crash(Node& victim) { stop({&victim}, "crash"); }

void Faults::crash_several(Node& victim) {
  const Index most = rng_.happens(0.7) ? fault_budget_.workers_left() : std::ssize(cluster_.workers());
  stop(with_others(victim, most), "crash_several");
}

void Faults::crash_voter(Node&) {
  Node& leader = cluster_.etcd().leader();
  if (rng_.happens(0.7)) return stop({&leader}, "crash_etcd_leader");
  note("pause_etcd_leader", leader.name());
  keep_paused(leader, a_while());
}

// The same bits flip at up to three voters, which go on voting until their supervisors replace them.
void Faults::damage_voters() {
  world::SimulatedEtcd& etcd = cluster_.etcd();
  Nodes voters = rng_.shuffled(etcd.voters());
  voters.resize(rng_.from_to(1, 3));
  for (Index left = rng_.from_to(1, 12); left > 0; --left) {
    await_trigger();
    const auto entries = etcd.entries(rng_.happens(0.6) ? control::kJobs.all() : control::KeyRange{"a", "z"});
    if (entries.empty()) continue;
    const std::string key = rng_.pick(entries).key;
    const Index field = rng_.below(3), place = rng_.below(1 << 20);
    const auto flip = [&](pb::etcd::Entry& entry) {
      std::string& bytes = field == 0 ? *entry.mutable_key() : *entry.mutable_value();
      if (field == 2 || bytes.empty()) return entry.set_modified(entry.modified() ^ (1 << place % 8));
      bytes[place / 8 % bytes.size()] ^= char(1 << place % 8);
    };
    note("voters_damaged", names_of(voters) + " " + key);
    for (const Node* voter : voters) etcd.damage(*voter, key, flip);
  }
  sleep_for(a_while());
  for (const Node* voter : voters) etcd.mend(*voter);
}

// With their disks. The workers need no operator for that, if they all have theirs.
void Faults::lose_voters() {
  sleep_for(Seconds(rng_.between(0, 10)));
  await_trigger();
  restart_voters_empty();
}

void Faults::restart_voters_empty() {
  note("voters_lost", "");
  const Nodes& voters = cluster_.etcd().voters();
  for (Node* voter : voters) voter->wipe(), ++down_[voter->name()];
  sleep_for(kTimeToRebuild);
  cluster_.etcd().rebuild();
  for (Node* voter : voters) {
    if (--down_[voter->name()] == 0) restart(*voter);
  }
  give_up_the_lost_if_all_are_needed();
}

// Voters with old disks, and voters that were away, start a cluster that lacks from a moment to many seconds.
void Faults::rewind_voters() {
  await_trigger();
  auto old = cluster_.etcd().snapshot();
  if (rng_.happens(0.5)) {
    sleep_for(Seconds(rng_.across(0.05, 20)));
  } else {
    await(Event::kind_of(rng_.happens(0.5) ? Event::kAcknowledgement : Event::kPublication), 1);
  }
  note("voters_rewound", "");
  Nodes nodes = cluster_.etcd().voters();
  if (rng_.happens(0.5)) nodes.insert(nodes.end(), cluster_.workers().begin(), cluster_.workers().end());
  for (Node* node : nodes) node->lose_power();
  cluster_.etcd().roll_back(std::move(old));
  side_by_side([&] { keep_down(nodes, false); }, [&] { restart_voters(); });
}

// One after another, or so quickly that they lose their quorum. That can come in the middle of a founding.
void Faults::restart_voters() {
  await(rng_.happens(0.5) ? Event::kind_of<pb::Promise>() : Event::kind_of<pb::AcceptRoot>(),
        rng_.from_to(1, 6), kLongTriggerWait);
  note("voters_restarted", "");
  const Seconds gap(rng_.across(0.001, 5));
  for (Node* voter : rng_.shuffled(cluster_.etcd().voters())) {
    if (voter->up() && !voter->paused()) restart(*voter);
    sleep_for(gap);
  }
}

void Faults::stop(const Nodes& nodes, std::string_view fault) {
  const bool lasting = rng_.happens(kChanceOfLasting) && fault_budget_.take(nodes, Loss::service);
  note(fault, names_of(nodes), lasting);
  const bool silently = rng_.happens(0.5);
  for (Node* node : nodes) silently ? node->lose_power() : node->crash();
  keep_down(nodes, lasting);
}

void Faults::cut_all_power(Node&) {
  note("power_loss_everywhere", "");
  Nodes all;
  for (Node& node : world_.nodes()) all.push_back(&node);
  const bool torn = rng_.happens(0.5);
  for (Node* node : all) node->lose_power(torn);
  keep_down(all, false);
}

// A machine goes silent just as an epoch ends to move tiles, so that no watch is there to notice.
void Faults::hide_in_move() {
  if (!await(at<wire::EndEpoch>(0).kind, 1, 3 * kLongTriggerWait) ||
      !probe_counts().contains("solve.rebalanced"))
    return;
  Nodes others = cluster_.workers();
  std::erase(others, coordinator());
  Node* victim = rng_.pick(others);
  if (!fault_budget_.take({victim}, Loss::service)) return;
  note("hidden_by_move", victim->name(), true);
  victim->lose_power();
}

void Faults::keep_down(const Nodes& nodes, bool lasting) {
  for (const Node* node : nodes) ++down_[node->name()];
  const auto is_away = [this](const Node* worker) {
    return !worker->up() || fault_budget_.damaged().contains(worker->name());
  };
  if (2 * std::ranges::count_if(cluster_.workers(), is_away) >= std::ssize(cluster_.workers()))
    probe("fault.majority_away");
  if (lasting) return;
  sleep_for(a_while());
  const Seconds stagger(rng_.across(0.01, 10) / std::ssize(nodes));
  for (Node* node : rng_.shuffled(nodes)) {
    if (--down_[node->name()] == 0) restart(*node);
    sleep_for(stagger);
  }
}

void Faults::restart(Node& node) {
  spdlog::warn("{} restarts", node.name());
  node.restart();
}

void Faults::pause_briefly(Node& worker) {
  Node& victim = rng_.happens(0.15) ? cluster_.etcd().leader() : worker;
  if (paused_[victim.name()] > 0) return;
  note("brief_pause", victim.name());
  ++paused_[victim.name()];
  victim.pause();
  sleep_for(kBriefPause);
  victim.resume();
  sleep_for(kBetweenBriefPauses);
  if (--paused_[victim.name()] == 0) victim.resume();
}

void Faults::pause_long(Node& victim) {
  note("long_pause", victim.name());
  keep_paused(victim, kBriefPause + a_while());
}

void Faults::keep_paused(Node& node, Seconds time) {
  ++paused_[node.name()];
  node.pause();
  sleep_for(time);
  spdlog::warn("{} wakes", node.name());
  if (--paused_[node.name()] == 0) node.resume();
}

void Faults::skew_clock(Node& victim) {
  note("clock_skew", victim.name(), true);
  victim.skew_clock(Seconds(rng_.across(1, 1e6) * (rng_.happens(0.5) ? 1 : -1)), rng_.between(0.9, 1.1));
}

void Faults::drain(Node& victim) {
  if (!fault_budget_.take({&victim}, Loss::service)) return;
  note("drain", victim.name(), true);
  cluster_.drained().insert(victim.name());
  std::ignore = cluster_.ask(*rng_.pick(cluster_.workers()), [&victim](node::Worker& worker) {
    return worker.members().set_draining(victim.name(), true);
  });
}

void Faults::isolate_coordinator() {
  await(start(), 1, kLongTriggerWait);
  if (Node* victim = coordinator(); victim && fault_budget_.take({victim}, Loss::service))
    cut_from_workers(*victim, true);
}

// A site that is cut off in mid-step may know winners that the others never hear of, and decide otherwise.
// Its tiles meet theirs only if it is back for another epoch of the same attempt, so the job is held up.
void Faults::fork_history() {
  const Node* victim = await(Event::kind_of(Event::kDecisionLeavesSite), rng_.from_to(1, 10));
  if (!victim) return;
  note("forked_history", victim->site());
  const auto severed = sever({{victim->site()}, {}, true});
  await(at<wire::Start>(0).kind, 1);
  sleep_for(Seconds(rng_.across(0.01, 1)));
  slow_down(kCrawl);
  heal(severed);
  sleep_for(kTimeToRejoin);
  slow_down(1);
  crash(*rng_.pick(cluster_.workers()));
}

// A site decides a step and dies, and its decision arrives while the next epoch is deciding that step anew.
void Faults::haunt_next_epoch() {
  const std::uint64_t decision = Event::kind_of(Event::kDecisionLeavesSite);
  await(decision, rng_.from_to(1, 6));
  const Node* victim = nullptr;
  const world::Conditions usual = world_.conditions();
  const auto delay_decision = [&](const Event& event) {
    if (event.kind != decision || victim) return;
    victim = &world_.node(event.from);
    world_.conditions().straggler_chance = 1;
    world_.conditions().straggler_delay = Seconds(3);
    sprung_.notify();
  };
  sleep_for(Seconds(0.001));
  at_once_ = delay_decision;
  sprung_.wait_for(Seconds(1), [&] { return victim != nullptr; });
  at_once_ = nullptr;
  world_.conditions() = usual;
  if (!victim) return;
  Nodes site = cluster_.workers();
  std::erase_if(site, [&](const Node* worker) { return worker->site() != victim->site(); });
  note("late_decision", victim->site());
  sleep_for(Seconds(0.0001));
  for (Node* node : site) node->crash();
  keep_down(site, false);
}

void Faults::slow_down(double factor) {
  for (const Machine& machine : scenario_.machines)
    world_.node(machine.name).set_slowdown(factor * machine.slowdown);
}

}  // namespace farsolve::simulation
