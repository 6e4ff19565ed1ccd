// The faults that strike between a job's commit and its acknowledgement, and just after.
#include "control/etcd/keys.hpp"
#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "matrix/manifest/stored_parts.hpp"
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

// Before or just after the answer, it takes the holder of a part that has no other, or its whole site. The
// voters may go too, and with them all that is not on record.
void Faults::strike_only_copy() {
  const bool after_answer = rng_.happens(0.5);
  if (!await(Event::kind_of(after_answer ? Event::kEarlyResult : Event::kBinding), 1, kTimeout)) return;
  if (!after_answer) sleep_for(Seconds(rng_.across(0.01, 3)));
  const auto ids = cluster_.etcd().entries(control::kProvisional.all());
  if (ids.empty()) return;
  const auto key = control::KeyRange::only(control::kJobs.key(control::kProvisional.name(rng_.pick(ids))));
  const pb::Job job = control::decode<pb::JobRecord>(cluster_.etcd().entries(key).at(0)).job();
  const Index part =
      rng_.below(job.matrix().has_coding() ? matrix::count_slabs(job.matrix().coding())
                                           : MatrixParts{job.n(), job.matrix().dtype()}.count());
  Nodes holders = cluster_.workers();
  std::erase_if(holders, [&](const Node* machine) {
    return !cluster_.process(*machine) ||
           !cluster_.process(*machine)->store().has_piece_of(job.matrix().bucket(), part);
  });
  if (holders.size() != 1) return;
  probe(control::has_ended(job.state()) ? "fault.only_copy_struck_after_answer"
                                        : "fault.only_copy_struck_before_answer");
  Scope underway;
  if (after_answer && rng_.happens(0.4) && fault_budget_.nothing_is_gone()) {
    underway.spawn([this] { sleep_for(Seconds(rng_.across(0.5, 10))), restart_voters_empty(); });
  }
  const auto strike = rng_.pick(std::array{&Faults::wipe_only, &Faults::wipe_only, &Faults::crash,
                                           &Faults::pause_long, &Faults::cut_site, &Faults::cut_link});
  (this->*strike)(*holders.front());
  underway.join();
}

void Faults::wipe_only(Node& holder) { wipe_all({&holder}); }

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
