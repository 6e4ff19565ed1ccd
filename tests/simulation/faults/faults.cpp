#include "tests/simulation/faults/faults.hpp"

#include <spdlog/spdlog.h>

#include <array>

#include "control/etcd/keys.hpp"
#include "farsolve/store.pb.h"
#include "job/protocol/wire.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

namespace wire = job::wire;

constexpr Index kMostFaults = 8;
constexpr Seconds kLongAmbush{40};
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
  double moments;
};

template <class Message>
Aim at(double moments) {
  return {Moment::kind_of<Message>(), moments};
}

const std::vector<Aim>& aims() {
  static const std::vector<Aim> aims{at<pb::StoreWrite>(60),   {Moment::kind_of(Moment::kAcknowledgement), 0},
                                     at<wire::Fence>(1),       at<wire::Prepare>(1),
                                     at<wire::InputPass>(4),   at<wire::PartRows>(4),
                                     at<wire::Start>(1),       at<wire::Piece>(10),
                                     at<wire::Piece>(60),      at<wire::Piece>(60),
                                     at<wire::Poll>(20),       at<wire::GetPatch>(2),
                                     at<wire::Contribute>(30), at<wire::Dismiss>(1),
                                     at<wire::ReadParts>(8)};
  return aims;
}

const std::vector<Aim>& low_rank_aims() {
  static const std::vector<Aim> aims{
      at<pb::StoreWrite>(60), at<wire::Fence>(1),       at<wire::PrepareLowRank>(1), at<wire::InputPass>(4),
      at<wire::StripRows>(2), at<wire::StartTeam>(1),   at<wire::GetStripTiles>(2),  at<wire::GetPanel>(3),
      at<wire::GetPanel>(15), at<wire::SavePanel>(1),   at<wire::SavePanel>(1),      at<wire::Poll>(20),
      at<wire::SweepSlab>(1), at<wire::SweepSlab>(3),   at<wire::Dismiss>(1),        at<wire::ReadParts>(8),
      at<wire::Compress>(2),  at<wire::SkeletonRows>(2)};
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

Faults::Faults(Cluster& cluster, const Scenario& scenario, Allowance& allowance)
    : cluster_(cluster),
      world_(cluster.world()),
      scenario_(scenario),
      allowance_(allowance),
      dice_(scenario.fault_seed) {}

void Faults::run() {
  if (scenario_.weather == Weather::calm) return;
  if (scenario_.hides_fault_in_move) return hide_in_move();
  if (scenario_.ordeal != Ordeal::none) inflict_ordeal();
  // A run that keeps to a few kinds reaches states that a mix of all would cut short.
  std::vector<Kind> kinds = dice_.shuffled(kKinds);
  kinds.resize(dice_.from_to(1, 8));
  for (Index left = scenario_.low_rank ? dice_.below(4) : 0; left > 0; --left)
    kinds.push_back(dice_.pick(kLowRankKinds));
  if (scenario_.weather == Weather::brief_pauses) kinds = {&Faults::pause_briefly};

  if (scenario_.defers_parity && scenario_.weather == Weather::storm && dice_.happens(0.6))
    strike_provisional_job();
  if (scenario_.isolates_coordinator) isolate_coordinator();
  if (scenario_.wipes_team) wipe_team_after_checkpoint();
  if (scenario_.haunts_next_epoch) haunt_next_epoch();
  Scope underway;
  if (scenario_.loses_voters) underway.spawn([this] { lose_voters(); });
  if (scenario_.weather == Weather::storm && (dice_.happens(kChanceOfFork) || scenario_.forks_history))
    underway.spawn([this] { fork_history(); });
  if (scenario_.weather == Weather::storm && scenario_.wipes_witnesses)
    underway.spawn([this] { wipe_witnesses(); });
  if (scenario_.twins_differ) underway.spawn([this] { make_twins_differ(); });
  if (scenario_.strikes_helpers) underway.spawn([this] { strike_helpers(); });
  if (scenario_.has_stragglers) {
    Node* victim = await(at<wire::GetTile>(0).kind, dice_.from_to(1, 3), kLongAmbush);
    if (victim) underway.spawn([this, victim, strike = dice_.pick(kinds)] { (this->*strike)(*victim); });
  }
  for (Index left = dice_.from_to(1, kMostFaults); left > 0; --left) {
    Node& victim = lie_in_wait();
    underway.spawn([this, &victim, strike = dice_.pick(kinds)] { (this->*strike)(victim); });
  }
  underway.join();
}

void Faults::on_moment(const Moment& moment) {
  if (at_once_) at_once_(moment);
  if (scenario_.low_rank) follow_team(moment);
  if (scenario_.twins_differ) alter_numbers(moment);
  for (Ambush* ambush : ambushes_) {
    if (moment.kind != ambush->kind || --ambush->moments_left != 0) continue;
    ambush->victim = &world_.node(dice_.happens(0.5) ? moment.from : moment.to);
    sprung_.notify();
  }
}

world::Node* Faults::await(std::uint64_t kind, Index moments, Seconds patience) {
  Ambush ambush{kind, moments};
  ambushes_.push_back(&ambush);
  const std::shared_ptr<void> listed(nullptr, [&](void*) { std::erase(ambushes_, &ambush); });
  sprung_.wait_for(patience, [&] { return ambush.victim != nullptr; });
  return ambush.victim;
}

world::Node& Faults::lie_in_wait() {
  const Aim aim = dice_.pick(scenario_.low_rank ? low_rank_aims() : aims());
  Node* victim = await(aim.kind, 1 + Index(dice_.between(0, aim.moments * std::ssize(cluster_.workers()))));
  if (!victim) victim = dice_.pick(cluster_.workers());
  if (dice_.happens(0.5)) sleep_for(Seconds(dice_.across(0.001, 0.5)));

  return coordinator() && dice_.happens(0.25) ? *coordinator() : *victim;
}

world::Node* Faults::coordinator() {
  const auto role = cluster_.etcd().entries(control::KeyRange::only(control::kCoordinatorKey));
  return role.empty() ? nullptr : &world_.node(role[0].value);
}

std::uint64_t Faults::preparation() const {
  return scenario_.low_rank ? Moment::kind_of<wire::PrepareLowRank>() : Moment::kind_of<wire::Prepare>();
}

std::uint64_t Faults::start() const {
  return scenario_.low_rank ? Moment::kind_of<wire::StartTeam>() : Moment::kind_of<wire::Start>();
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
  return Seconds(dice_.happens(0.05) ? dice_.between(60, 130) : dice_.across(0.1, 30));
}

Faults::Nodes Faults::with_others(Node& victim, Index most) {
  Nodes nodes = dice_.shuffled(cluster_.workers());
  std::iter_swap(nodes.begin(), std::ranges::find(nodes, &victim));
  nodes.resize(most <= 1 || dice_.happens(0.5) ? std::max<Index>(1, most) : dice_.from_to(1, most));
  return nodes;
}

std::string Faults::another_site(const std::string& than) {
  Names sites = kSites;
  std::erase(sites, than);
  return dice_.pick(sites);
}

void Faults::crash(Node& victim) { stop({&victim}, "crash"); }

void Faults::crash_several(Node& victim) {
  const Index most = dice_.happens(0.7) ? allowance_.workers_left() : std::ssize(cluster_.workers());
  stop(with_others(victim, most), "crash_several");
}

void Faults::crash_voter(Node&) {
  Node& leader = cluster_.etcd().leader();
  if (dice_.happens(0.7)) return stop({&leader}, "crash_etcd_leader");
  note("pause_etcd_leader", leader.name());
  keep_paused(leader, a_while());
}

// The disaster, and the operator's procedure for it: new voters, then `farsolve recover` until it succeeds.
void Faults::lose_voters() {
  sleep_for(Seconds(dice_.between(0, 10)));
  lie_in_wait();
  note("voters_lost", "");
  const Nodes& voters = cluster_.etcd().voters();
  for (Node* voter : voters) voter->wipe(), ++down_[voter->name()];
  sleep_for(kTimeToRebuild);
  cluster_.rebuild_etcd();
  for (Node* voter : voters) {
    if (--down_[voter->name()] == 0) restart(*voter);
  }
  sleep_for(a_while());
  for (;; sleep_for(Seconds(1))) {
    // It is forced only when waiting cannot help: every worker that is not gone for good has joined.
    const auto recover = [this](node::Worker& worker) -> Result<std::vector<std::string>> {
      const control::Quorum quorum = worker.members().quorum();
      if (!quorum.held()) return quorum.check().error();
      const bool all_there = allowance_.all_that_remain_are_among(worker.members().workers());
      return worker.records().recover(all_there ? node::Waiver{allowance_.gone(), true} : node::Waiver{});
    };
    const auto recovered = cluster_.ask(*dice_.pick(cluster_.workers()), recover);
    spdlog::warn("recover: {}", recovered ? "done" : recovered.error().message);
    if (recovered) return;
  }
}

void Faults::stop(const Nodes& nodes, std::string_view fault) {
  const bool lasting = dice_.happens(kChanceOfLasting) && allowance_.take(nodes, Loss::service);
  note(fault, names_of(nodes), lasting);
  const bool silently = dice_.happens(0.5);
  for (Node* node : nodes) silently ? node->lose_power() : node->crash();
  keep_down(nodes, lasting);
}

void Faults::cut_all_power(Node&) {
  note("power_loss_everywhere", "");
  Nodes all;
  for (Node& node : world_.nodes()) all.push_back(&node);
  const bool torn = dice_.happens(0.5);
  for (Node* node : all) node->lose_power(torn);
  keep_down(all, false);
}

// A machine goes silent just as an epoch ends to move tiles, so that no watch is there to notice.
void Faults::hide_in_move() {
  if (!await(at<wire::Dismiss>(0).kind, 1, 3 * kLongAmbush) || !probe_counts().contains("solve.rebalanced"))
    return;
  Nodes others = cluster_.workers();
  std::erase(others, coordinator());
  Node* victim = dice_.pick(others);
  if (!allowance_.take({victim}, Loss::service)) return;
  note("hidden_by_move", victim->name(), true);
  victim->lose_power();
}

void Faults::keep_down(const Nodes& nodes, bool lasting) {
  for (const Node* node : nodes) ++down_[node->name()];
  if (lasting) return;
  sleep_for(a_while());
  const Seconds stagger(dice_.across(0.01, 10) / std::ssize(nodes));
  for (Node* node : dice_.shuffled(nodes)) {
    if (--down_[node->name()] == 0) restart(*node);
    sleep_for(stagger);
  }
}

void Faults::restart(Node& node) {
  spdlog::warn("{} restarts", node.name());
  node.restart();
}

void Faults::pause_briefly(Node& worker) {
  Node& victim = dice_.happens(0.15) ? cluster_.etcd().leader() : worker;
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
  victim.skew_clock(Seconds(dice_.across(1, 1e6) * (dice_.happens(0.5) ? 1 : -1)), dice_.between(0.9, 1.1));
}

void Faults::drain(Node& victim) {
  if (!allowance_.take({&victim}, Loss::service)) return;
  note("drain", victim.name(), true);
  cluster_.drained().insert(victim.name());
  std::ignore = cluster_.ask(*dice_.pick(cluster_.workers()), [&victim](node::Worker& worker) {
    return worker.members().set_draining(victim.name(), true);
  });
}

void Faults::isolate_coordinator() {
  await(start(), 1, kLongAmbush);
  if (Node* victim = coordinator(); victim && allowance_.take({victim}, Loss::service))
    cut_from_workers(*victim, true);
}

// A site that is cut off in mid-step may know winners that the others never hear of, and decide otherwise.
// Its tiles meet theirs only if it is back for another epoch of the same attempt, so the job is held up.
void Faults::fork_history() {
  const Node* victim = await(Moment::kind_of(Moment::kDecisionLeavesSite), dice_.from_to(1, 10));
  if (!victim) return;
  note("forked_history", victim->site());
  const auto severed = sever({{victim->site()}, {}, true});
  await(at<wire::Start>(0).kind, 1);
  sleep_for(Seconds(dice_.across(0.01, 1)));
  slow_down(kCrawl);
  mend(severed);
  sleep_for(kTimeToRejoin);
  slow_down(1);
  crash(*dice_.pick(cluster_.workers()));
}

// A site decides a step and dies, and its decision arrives while the next epoch is deciding that step anew.
void Faults::haunt_next_epoch() {
  const std::uint64_t decision = Moment::kind_of(Moment::kDecisionLeavesSite);
  await(decision, dice_.from_to(1, 6));
  const Node* victim = nullptr;
  const world::Conditions usual = world_.conditions();
  const auto delay_decision = [&](const Moment& moment) {
    if (moment.kind != decision || victim) return;
    victim = &world_.node(moment.from);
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
