// Faults that a job cannot simply recover from: it must leave a worker out, or be paused.
#include "control/etcd/keys.hpp"
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kTimeToStart{40};
constexpr Index kRestarts = 8;
constexpr Index kMostCoordinatorsKilled = 7;

}  // namespace

void Faults::inflict_directed_fault() {
  if (scenario_.directed_fault == DirectedFault::deadly_job) return kill_coordinators();
  Node* victim = await(preparation(), 1, kTimeToStart);
  if (victim)
    scenario_.directed_fault == DirectedFault::lost_input ? wipe_all_workers() : keep_restarting(*victim);
}

// Too briefly down to be listed so, and each time just as an epoch begins.
void Faults::keep_restarting(Node& victim) {
  note("keeps_restarting", victim.name());
  for (Index left = kRestarts; left > 0; --left) {
    restart(victim);
    await(start(), 1, Seconds(rng_.between(2, 4)));
  }
}

// As a job would whose first contact with its workers ends its coordinator. A supervisor restarts them.
void Faults::kill_coordinators() {
  Scope supervisor;
  for (Index left = kMostCoordinatorsKilled; left > 0; --left) {
    if (!await(preparation(), 1, kTimeToStart) || !coordinator()) break;
    Node* victim = coordinator();
    note("killed_by_job", victim->name());
    victim->crash();
    supervisor.spawn([this, victim] { keep_down({victim}, false); });
  }
  supervisor.join();
}

// No promise covers this, so the client has to send its data again.
void Faults::wipe_all_workers() {
  note("wipe_everywhere", "");
  for (Node* node : cluster_.workers()) node->wipe();
  keep_down(cluster_.workers(), false);
}

// A worker may not have joined again when others go for good and the voters start anew. Then no majority has
// its disks, and the operator has to give up those others, and the former disks of the empty ones.
void Faults::give_up_the_gone_if_awaited() {
  const auto is_awaited = [this] {
    return std::ranges::any_of(cluster_.workers(), [this](const Node* machine) {
      node::Worker* worker = cluster_.process(*machine);
      return worker && worker->members().history().awaits_founding() &&
             !worker->members().history().disk_has_past();
    });
  };
  for (sleep_for(kTimeToStart); is_awaited(); sleep_for(Seconds(1))) {
    control::Orders orders{fault_budget_.gone()};
    for (const Node* machine : cluster_.workers()) {
      node::Worker* worker = cluster_.process(*machine);
      if (worker && !worker->members().history().disk_has_past()) orders.without.insert(machine->name());
    }
    if (2 * orders.without.size() < cluster_.workers().size()) orders = {fault_budget_.gone()};
    const auto recover = [orders](node::Worker& worker) { return worker.records().recover(orders); };
    if (cluster_.ask(*rng_.pick(cluster_.workers()), recover)) return note("gone_were_given_up", "");
  }
}

// Voters that know no generation wait for every worker's disk. Only if `recover` says so does
// the operator give any up, and then none that will come back.
void Faults::give_up_the_lost_if_all_are_needed() {
  const auto is_founded = [this] {
    const auto entries = cluster_.etcd().entries(control::KeyRange::only(control::kGenerationKey));
    return !entries.empty() && control::is_founded_on(control::ClusterId(cluster_.etcd().clusters()),
                                                      control::generation_in(entries.front()));
  };
  for (const Instant first_order = now() + kTimeToStart; !is_founded(); sleep_for(Seconds(1))) {
    control::Orders orders{fault_budget_.gone()};
    Nodes present;
    for (Node* machine : cluster_.workers()) {
      node::Worker* worker = cluster_.process(*machine);
      if (!worker || orders.without.contains(machine->name())) continue;
      if (worker->members().history().disk_has_past())
        present.push_back(machine);
      else if (fault_budget_.damaged().contains(machine->name()))
        orders.without.insert(machine->name());
    }
    if (now() < first_order || orders.empty() || present.empty()) continue;
    const auto follow_advice = [orders, this](node::Worker& worker) {
      const auto advice = worker.records().recover();
      if (advice || advice.error().message.find("all are needed") == std::string::npos) return advice;
      for (const Node* machine : cluster_.workers()) {
        if (!fault_budget_.gone().contains(machine->name())) continue;
        cluster_.drained().insert(machine->name());
        cluster_.removed().insert(machine->name());
      }
      return worker.records().recover(orders);
    };
    if (cluster_.ask(*rng_.pick(present), follow_advice)) note("lost_were_given_up", "");
  }
}

}  // namespace farsolve::simulation
