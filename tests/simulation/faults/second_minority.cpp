// A minority loses its data when that is easy to miss, and another strikes as soon as the cluster allows it.
#include "tests/simulation/expect.hpp"
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kTimeToIdle{20};
constexpr Seconds kTimeToBeMarkedDown{8};
// Less than between two routine scans, which would find whatever repair has missed.
constexpr Seconds kTimeToRepair{300};

}  // namespace

void Faults::strike_twice(const std::map<std::string, world::Drive::Snapshot>& old_disks) {
  sleep_for(kTimeToIdle);
  Nodes others = rng_.shuffled(cluster_.workers());
  const Index minority = (std::ssize(others) - 1) / 2;
  await_all_clear(*others.back(), minority);

  // One of the minority is left to be away.
  const Index count = rng_.from_to(1, minority - 1);
  const Nodes first(others.begin(), others.begin() + count);
  others.erase(others.begin(), others.begin() + count);
  fault_budget_.take(first, Loss::data);
  const bool disks_die = rng_.happens(0.25), rolls_back = rng_.happens(0.3), restarts = rng_.happens(0.8);
  const auto lose_data = [&] {
    note(disks_die ? "unseen_dead_disk" : restarts ? "unseen_loss" : "loss_under_process", names_of(first));
    for (Node* node : first) {
      if (disks_die) {
        node->drive().set_errors({.reads = true, .writes = true, .syncs = true});
        continue;
      }
      node->drive().roll_back(rolls_back ? old_disks.at(node->name()) : world::Drive::Snapshot());
      if (restarts) restart(*node);
    }
  };
  hide(lose_data, *others.front());

  // Dead disks stay dead, and repair stops short while many workers are down.
  const bool awaits_repair = !disks_die && rng_.happens(0.6);
  if (rng_.happens(0.3)) sleep_for(a_while());
  const Index tolerance = await_all_clear(*others.back(), awaits_repair ? minority : 0);
  // Those that store most have the whole copies.
  std::ranges::stable_sort(others, std::greater(), [](Node* node) { return node->drive().used(); });
  others.resize(std::min(tolerance, std::ssize(others)));
  note(awaits_repair ? "second_minority_after_repair" : "second_minority_at_once", names_of(others));
  for (Node* node : others) node->wipe(), restart(*node);
  if (!disks_die) return;
  for (Node* node : first) node->wipe(), node->drive().set_errors({}), restart(*node);
}

void Faults::hide(const std::function<void()>& loss, Node& bystander) {
  const auto meanwhile = [&](Seconds after) {
    sleep_for(kTimeToBeMarkedDown);
    loss();
    sleep_for(after);
  };
  switch (rng_.below(4)) {
    case 0:
      note("loss_during_pause", bystander.name());
      bystander.pause();
      meanwhile(Seconds(rng_.between(1, 10)));
      return bystander.resume();
    case 1: {
      note("loss_during_cut", bystander.name());
      const auto severed = sever({{bystander.name()}, {}, true});
      meanwhile(Seconds(rng_.between(1, 10)));
      return heal(severed);
    }
    case 2:
      note("loss_without_quorum", "");
      for (Node* voter : cluster_.etcd().voters()) voter->crash();
      meanwhile(Seconds(rng_.between(30, 120)));
      for (Node* voter : cluster_.etcd().voters()) restart(*voter);
      return;
    default:
      return loss();
  }
}

Index Faults::await_all_clear(const Node& asked, Index least) {
  const auto ask = [](node::Worker& worker) { return Result(worker.required_data().protection()); };
  for (const Instant start = now();; sleep_for(Seconds(0.25))) {
    const auto shown = cluster_.ask(asked, ask);
    if (shown && shown->complete && shown->unreadable == 0 && shown->tolerance >= least)
      return shown->tolerance;
    expect(now() - start < kTimeToRepair, "there is still no all-clear for {} workers", least);
  }
}

}  // namespace farsolve::simulation
