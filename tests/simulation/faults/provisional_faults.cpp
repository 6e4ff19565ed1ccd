// The faults that strike between a job's commit and its acknowledgement, and just after.
#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "tests/simulation/faults/faults.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seconds kTimeout{40};

}  // namespace

void Faults::strike_provisional_job() {
  Node* committer = await(Event::kind_of(Event::kBinding), 1, kTimeout);
  if (!committer) return;
  const auto strike =
      rng_.pick(std::array{&Faults::wipe_both_copies, &Faults::wipe_both_copies, &Faults::cut_site,
                           &Faults::crash_after_early_result, &Faults::wipe_after_early_result});
  Scope underway;
  underway.spawn([&] { (this->*strike)(*committer); });
  if (await(Event::kind_of(Event::kAcknowledgement), 1, kTimeout)) wipe_both_copies(*committer);
  underway.join();
}

// Of one part of a job's matrix, or as many of its holders as may be lost if it has parity.
void Faults::wipe_both_copies(Node&) {
  if (rng_.happens(0.5)) sleep_for(Seconds(rng_.across(0.01, 2)));
  const auto entries = cluster_.etcd().entries(control::kJobs.all());
  if (entries.empty()) return;
  const std::string bucket = control::decode<pb::JobRecord>(rng_.pick(entries)).job().matrix().bucket();
  Nodes holders = rng_.shuffled(cluster_.workers());
  std::erase_if(holders, [&](const Node* machine) {
    return !cluster_.process(*machine) || !cluster_.process(*machine)->store().has_piece_of(bucket, 0);
  });
  holders.resize(std::min(std::ssize(holders), fault_budget_.workers_left()));
  if (!holders.empty()) wipe_all(holders);
}

void Faults::crash_after_early_result(Node&) {
  if (Node* publisher = await(Event::kind_of(Event::kEarlyResult), 1, kTimeout))
    stop({publisher}, "coordinator_lost_before_acknowledging");
}

void Faults::wipe_after_early_result(Node& committer) {
  if (await(Event::kind_of(Event::kEarlyResult), 1, kTimeout)) wipe_both_copies(committer);
}

}  // namespace farsolve::simulation
