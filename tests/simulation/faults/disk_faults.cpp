// The faults that strike disks.
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {

void Faults::wipe(Node& victim) { wipe_all(with_others(victim, fault_budget_.workers_left())); }

// Some workers miss an acknowledgement or a publication, and the moment they are back, as many as may be of
// the others lose their disks.
void Faults::wipe_witnesses() {
  constexpr Seconds kTimeout{40};
  if (rng_.happens(0.3)) await_trigger();
  Nodes present = rng_.shuffled(cluster_.workers());
  const std::string site = present.back()->site();
  Names absent;
  if (rng_.happens(0.5)) {
    absent = {site};
    std::erase_if(present, [&](const Node* worker) { return worker->site() == site; });
  } else {
    for (Index left = rng_.below(std::ssize(present)); left > 0; --left, present.pop_back())
      absent.push_back(present.back()->name());
  }
  if (absent.empty() || present.empty()) return;
  note("absence", fmt::format("{}", fmt::join(absent, " ")));
  const auto severed = sever({absent, {}, true});
  await(Event::kind_of(rng_.happens(0.5) ? Event::kAcknowledgement : Event::kPublication), 1, kTimeout);
  heal(severed);
  present.resize(std::min(std::ssize(present), fault_budget_.workers_left()));
  if (!present.empty()) wipe_all(present);
}

void Faults::wipe_all(const Nodes& nodes) {
  const bool lasting = rng_.happens(kChanceOfLasting) && fault_budget_.take(nodes, Loss::service);
  if (!lasting && !fault_budget_.take(nodes, Loss::data)) return;
  note("wipe", names_of(nodes), lasting);
  for (Node* node : nodes) node->wipe();
  keep_down(nodes, lasting);
}

void Faults::roll_back(Node& victim) {
  const world::Drive::Snapshot old = victim.drive().snapshot();
  sleep_for(Seconds(rng_.across(0.5, 15)));
  if (!fault_budget_.take({&victim}, Loss::data)) return;
  note("rollback", victim.name());
  victim.crash();
  victim.drive().roll_back(old);
  keep_down({&victim}, false);
}

void Faults::corrupt(Node& victim) {
  if (!fault_budget_.take({&victim}, Loss::data)) return;
  note("corruption", victim.name());
  // Small blocks are mostly padding, so it takes many flips to hit one.
  for (Index flips = Index(rng_.across(1, 2000)); flips > 0; --flips) victim.drive().flip_random_bit();
  if (rng_.happens(0.5)) stop({&victim}, "crash");
}

// The processes live on, and what the disks hold is there again when they work.
void Faults::fail_disks(Node& victim) {
  const Index most = rng_.happens(0.7) ? fault_budget_.workers_left() : std::ssize(cluster_.workers());
  const Nodes nodes = with_others(victim, most);
  const bool lasting = rng_.happens(2 * kChanceOfLasting) && fault_budget_.take(nodes, Loss::service);
  note("disk_errors", names_of(nodes), lasting);
  const Index calls = rng_.from_to(1, 7);
  for (Node* node : nodes) {
    if (failing_[node->name()]++ > 0) continue;
    node->drive().set_errors({.reads = bool(calls & 1), .writes = bool(calls & 2), .syncs = bool(calls & 4)});
  }
  if (lasting) return;
  sleep_for(a_while());
  for (Node* node : nodes) {
    if (--failing_[node->name()] == 0) node->drive().set_errors({});
  }
}

void Faults::slow_disk(Node& victim) {
  const bool lasting = rng_.happens(0.5);
  note("slow_disk", victim.name(), lasting);
  victim.drive().set_cap(rng_.across(3e5, 5e6));
  if (lasting) return;
  sleep_for(a_while());
  victim.drive().set_cap(0);
}

void Faults::fill_disks(Node& victim) {
  const Nodes nodes = with_others(victim, rng_.happens(0.5) ? 1 : std::ssize(cluster_.workers()));
  const bool lasting = rng_.happens(kChanceOfLasting) && fault_budget_.take(nodes, Loss::service);
  note("full_disk", names_of(nodes), lasting);
  for (Node* node : nodes) {
    if (full_[node->name()]++ == 0) node->drive().set_taken_by_others(node->drive().space().free);
  }
  if (lasting) return;
  sleep_for(a_while());
  for (Node* node : nodes) {
    if (--full_[node->name()] == 0) node->drive().set_taken_by_others(0);
  }
}

}  // namespace farsolve::simulation
