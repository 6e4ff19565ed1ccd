// The faults that strike a low-rank job's team.
#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/compression.pb.h"
#include "farsolve/control.pb.h"
#include "job/protocol/low_rank_wire.hpp"
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {
namespace {

namespace wire = job::wire;

constexpr Seconds kTimeout{20};

// Changes the first number of some packed tiles in its fourth digit, as a wrong kernel might. The
// payload is joined from so many pieces, or from none if it is only those tiles.
bool alter_first_number(Packet& packet, Index pieces, Index piece) {
  const Buffer bytes = Buffer::copy_of(packet.payload.view());
  const Buffer tiles = pieces == 0 ? bytes : numeric::low_rank::split_buffers(bytes, pieces)[piece];
  std::uint32_t header_size = 0;
  std::memcpy(&header_size, tiles.data(), sizeof header_size);
  const Bytes first = Bytes(sizeof header_size) + round_up(header_size, sizeof(float));
  if (first == tiles.size()) return false;
  tiles.data()[first + 1] ^= std::byte{0x10};
  packet.payload = bytes;
  return true;
}

}  // namespace

const std::vector<Faults::Kind> Faults::kLowRankKinds{&Faults::lose_twins_of_column,
                                                      &Faults::lose_twins_of_slab,
                                                      &Faults::wipe_team,
                                                      &Faults::wipe_team,
                                                      &Faults::crash_coordinator,
                                                      &Faults::crash_coordinator,
                                                      &Faults::restart_at_once,
                                                      &Faults::delay_product,
                                                      &Faults::delay_product};

void Faults::follow_team(const Event& event) {
  if (const auto plan = message_in<wire::PrepareLowRank>(event))
    worker_groups_[plan->epoch()] = plan->worker_group();
  if (const auto team = message_in<wire::StartTeam>(event)) team_ = *team;
  const auto reading = message_in<wire::ReadParts>(event);
  if (reading &&
      (reading->task() == wire::ReadParts::MULTIPLY || reading->task() == wire::ReadParts::MULTIPLY_SIGNED ||
       reading->task() == wire::ReadParts::MULTIPLY_ADJOINT ||
       reading->task() == wire::ReadParts::MULTIPLY_ADJOINT_NEAR ||
       reading->task() == wire::ReadParts::MULTIPLY_NEAR))
    cluster_.announce({Event::kind_of(Event::kProduct), event.to, event.to});
}

void Faults::alter_numbers(const Event& event) {
  std::optional<Index> pieces;
  if (const auto asked = tile_calls_.answered_by(event); asked && alters_ == Altered::tiles)
    pieces = asked->message.strips_size() * asked->message.columns_size();
  if (const auto asked = panel_calls_.answered_by(event); asked && !asked->message.only_size()) {
    const bool whole = asked->message.whole();
    if (whole ? alters_ == Altered::panel || alters_ == Altered::upper : alters_ == Altered::multipliers)
      pieces = whole ? 3 : 0;
  }
  if (const auto asked = result_calls_.answered_by(event);
      asked && !asked->message.only_wait() && alters_ == Altered::piece) {
    const job::low_rank::Need need = job::low_rank::need_in(asked->message);
    if (need.task.kind == lu::skeleton::Kind::elimination && need.items.back() >= lu::skeleton::kFirstPiece)
      pieces = std::ssize(need.items);
  }
  const bool in_second = alters_ == Altered::upper || alters_ == Altered::piece;
  if (!pieces || !alter_first_number(*event.packet, *pieces, in_second)) return;
  note(alters_ == Altered::upper ? "altered_only_u" : "altered_numbers", event.to);
  event.packet_was_altered = true;
  // Most changes of one piece are lost in the rounding of what its receiver makes of it.
  if (!scenario_.alters_pieces || rng_.happens(0.25)) alters_.reset();
}

// One worker gets other numbers than its twin: for a column, for a step, or for a slab or the checkpoint.
// If they are in U, no digest shows it.
void Faults::make_twins_differ() {
  for (Index left = rng_.from_to(1, 3); left > 0; --left) {
    const Altered what =
        scenario_.alters_pieces || (scenario_.rounds && rng_.happens(0.5))
            ? Altered::piece
            : rng_.pick(std::array{Altered::tiles, Altered::multipliers, Altered::panel, Altered::upper});
    if (what != Altered::tiles && what != Altered::piece)
      await(Event::kind_of<wire::GetPanel>(), rng_.from_to(1, 40), kTimeout);
    alters_ = what;
    await(Event::kind_of<wire::EndEpoch>(), 1, kTimeout);
  }
  alters_.reset();
}

// In the middle of a batch: its helper or its coordinator, or a worker that keeps iterates or sends them.
void Faults::strike_helpers() {
  Scope underway;
  for (Index left = rng_.from_to(1, 3); left > 0; --left) {
    const auto kind =
        rng_.happens(0.6) ? Event::kind_of<wire::RefineBatch>() : Event::kind_of<wire::KeepIterates>();
    Node* const victim = await(kind, rng_.from_to(1, 3), 2 * kTimeout);
    if (!victim) break;
    sleep_for(Seconds(rng_.across(0.05, 3)));
    const Kind strike =
        rng_.pick(std::array{&Faults::crash, &Faults::crash, &Faults::pause_long, &Faults::cut_link});
    underway.spawn([this, victim, strike] { (this->*strike)(*victim); });
  }
  underway.join();
}

Faults::Nodes Faults::nodes_of(const std::set<Index>& peers) {
  Nodes nodes;
  for (const Index worker : peers) {
    if (worker != lu::low_rank::kNobody)
      nodes.push_back(&world_.node(worker_groups_.at(team_->epoch())[int(worker)].name()));
  }
  return nodes;
}

void Faults::lose_twins_of_column(Node& victim) {
  if (!team_) return crash(victim);
  const auto twins = rng_.pick(team_->holders()).workers();
  if (!twins.empty()) stop(nodes_of({twins.begin(), twins.end()}), "twins_of_column_lost");
}

void Faults::lose_twins_of_slab(Node& victim) {
  if (!team_) return crash(victim);
  const auto twins = rng_.pick(team_->slabs()).holders();
  stop(nodes_of({twins.begin(), twins.end()}), "twins_of_slab_lost");
}

// A team that is more than a minority keeps its disks.
void Faults::wipe_team(Node& victim) {
  if (!team_) return wipe(victim);
  std::set<Index> members;
  for (const auto& twins : team_->holders()) members.insert(twins.workers().begin(), twins.workers().end());
  for (const auto& slab : team_->slabs()) members.insert(slab.holders().begin(), slab.holders().end());
  for (const auto& shelf : team_->shelves()) members.insert(shelf.workers(0));
  const Nodes team = nodes_of(members);
  if (std::ssize(team) > fault_budget_.workers_left()) return stop(team, "team_lost");
  probe("fault.team_wiped");
  wipe_all(team);
}

std::optional<pb::Job> Faults::running_job() {
  for (const control::Entry& entry : cluster_.etcd().entries(control::kJobs.all())) {
    const pb::Job job = control::decode<pb::JobRecord>(entry).job();
    if (job.state() == pb::RUNNING) return job;
  }
  return std::nullopt;
}

// The protected store is then the only place that has the panels.
void Faults::wipe_team_after_checkpoint() {
  const auto has_checkpoint = [this] {
    return running_job().value_or(pb::Job()).progress().checkpoint_step() > 0;
  };
  if (world::eventually(has_checkpoint, kTimeout)) wipe_team(*cluster_.workers().front());
}

void Faults::crash_coordinator(Node&) {
  const auto [phase, kind] = rng_.pick(std::array{std::pair("loading", Event::kind_of<wire::ReadRuns>()),
                                                  std::pair("factoring", Event::kind_of<wire::GetPanel>()),
                                                  std::pair("refining", Event::kind_of(Event::kProduct))});
  if (!await(kind, rng_.from_to(1, 20), kTimeout)) return;
  if (const auto job = running_job())
    stop({&world_.node(job->coordinator())}, fmt::format("coordinator_lost_while_{}", phase));
}

// The rows of one worker are late for a product with A: for any from the probe's to the gate's.
void Faults::delay_product(Node&) {
  const Index products = rng_.from_to(1, 4 * std::ssize(cluster_.workers()));
  Node* victim = await(Event::kind_of(Event::kProduct), products, kTimeout);
  if (!victim) return;
  note("late_product", victim->name());
  keep_paused(*victim, Seconds(rng_.between(0.3, 3)));
}

// It tells a new epoch what it holds, and has lost that by the time that it is given its part.
void Faults::restart_at_once(Node& victim) {
  crash_and_restart(victim);
  Node* const fenced = await(Event::kind_of<wire::Fence>(), 1);
  sleep_for(Seconds(rng_.between(0.001, 0.05)));
  if (fenced) crash_and_restart(*fenced);
}

void Faults::crash_and_restart(Node& node) {
  if (down_[node.name()] > 0) return;
  note("quick_restart", node.name());
  restart(node);
}

}  // namespace farsolve::simulation
