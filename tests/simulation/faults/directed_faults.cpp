// Faults that a job cannot simply recover from: it must leave a worker out, or be paused.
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

}  // namespace farsolve::simulation
