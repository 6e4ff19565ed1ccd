// The loss of a minority, just when draining or growth has left the fewest workers with the data.
#include "tests/simulation/expect.hpp"
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kTimeToSolve{120}, kTimeToJoin{300};

}  // namespace

// Any number of workers, or all outside one site. No budget: a drain is no fault, and must cost no
// protection.
void Faults::drain_many() {
  Nodes workers = rng_.shuffled(cluster_.workers());
  Index staying = rng_.from_to(1, std::ssize(workers) - 1);
  if (const std::string site = workers[0]->site(); rng_.happens(0.3))
    staying = std::ranges::partition(workers, [&](Node* node) { return node->site() == site; }).begin() -
              workers.begin();
  const Nodes leavers(workers.begin() + staying, workers.end());
  const auto set_draining = [&](bool draining) {
    for (const Node* leaver : leavers) {
      const auto edit = [=](node::Worker& worker) {
        return worker.members().set_draining(leaver->name(), draining);
      };
      while (!cluster_.ask(*rng_.pick(cluster_.workers()), edit)) sleep_for(Seconds(1));
    }
  };
  note("drain_many", names_of(leavers));
  set_draining(true);
  await(Event::kind_of(rng_.happens(0.5) ? Event::kAcknowledgement : Event::kPublication), 1, kTimeToSolve);
  wipe_minority_of(workers);
  set_draining(false);
}

void Faults::grow() {
  await(Event::kind_of(Event::kPublication), 1, kTimeToSolve);
  note("growth", "");
  cluster_.start_newcomers();
  const auto all_count = [&] {
    return cluster_.all_know_each_other() &&
           cluster_.process(*cluster_.workers().front())->members().joining().empty();
  };
  expect(world::eventually(all_count, kTimeToJoin), "the newcomers are still joining");
  wipe_minority_of(cluster_.workers());
}

// The first of them.
void Faults::wipe_minority_of(Nodes workers) {
  workers.resize(fault_budget_.workers_left());
  wipe_all(workers);
}

}  // namespace farsolve::simulation
