#include "tests/simulation/auditors/acknowledgement_auditor.hpp"

#include <ranges>

#include "control/etcd/keys.hpp"
#include "core/api/parts.hpp"
#include "core/api/patched_matrix.hpp"
#include "farsolve/control.pb.h"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {

void AcknowledgementAuditor::on_write(const Address& writer, const control::Entry& entry) {
  if (!entry.key.starts_with(control::kJobs.prefix)) return;
  const pb::Job job = control::decode<pb::JobRecord>(entry).job();
  const pb::Job before = std::exchange(jobs_[job.id()], job);
  // A record that comes back after the loss of the voters has its old time.
  const double at_s = job.timing().acknowledged_at_s();
  const bool is_new =
      at_s > 0 && acknowledged_.emplace(job.id(), at_s).second && before.timing().acknowledged_at_s() == 0;
  if (control::has_ended(job.state()) && before.has_provisional()) note_copies(job);
  if (is_new && !before.id().empty()) check(job);
  expect(!control::is_acknowledged(job) || job.state() == pb::DELETED || at_s > 0,
         "{} counts as acknowledged, and nobody has looked at its input", job.id());
  if (!job.has_provisional()) return;
  if (!before.has_provisional()) cluster_.announce({Event::kind_of(Event::kBinding), writer, writer});
  if (job.state() == pb::SOLVED && before.state() != pb::SOLVED)
    cluster_.announce({Event::kind_of(Event::kEarlyResult), writer, writer});
}

void AcknowledgementAuditor::watch_copies() {
  for (;; sleep_for(Seconds(0.02))) {
    for (const auto& [id, job] : jobs_) {
      if (control::has_ended(job.state()) && control::awaits_acknowledgement(job)) note_copies(job);
    }
  }
}

void AcknowledgementAuditor::note_copies(const pb::Job& job) {
  if (job.n() == 0) return;
  const std::vector<Digest>& digests = scenario_.contents_of_parts(job);
  for (Index part = 0; part < std::ssize(digests); ++part) {
    std::set<std::string>& sites = sites_[job.id()][part];
    for (const world::Node* machine : cluster_.workers()) {
      node::Worker* worker = sites.size() < 2 ? cluster_.process(*machine) : nullptr;
      if (worker && worker->store().whole_copy_of(job.matrix().bucket(), part, digests[part]))
        sites.insert(machine->site());
    }
  }
}

void AcknowledgementAuditor::check(const pb::Job& job) const {
  const Index minority = (std::ssize(cluster_.workers()) - std::ssize(cluster_.removed()) - 1) / 2;
  const auto expect_parity = [&](const std::string& bucket, Index blocks) {
    for (Index block = 0; block < blocks; ++block) {
      const Index holders = std::ssize(possible_holders(bucket, block));
      expect(holders > minority, "{} was acknowledged while only {} workers had block {} of {}", job.id(),
             holders, block, bucket);
    }
  };
  const Index parts = job.matrix().has_coding() ? std::ssize(scenario_.contents_of_parts(job))
                                                : MatrixParts{root_order(job), job.matrix().dtype()}.count();
  for (const pb::MatrixPatch& patch : job.matrix().patched().patches()) {
    if (job.has_patch() || !control::has_ended(job.state()))
      expect_parity(patch_bucket(job.matrix(), patch.number()),
                    parts_of(patch, job.matrix().dtype()).count() + 1);
  }
  expect_parity(job.rhs().bucket(), job.rhs().digests_size());
  // A job that has only just ended may be acknowledged for the parity that was found before.
  const auto has_parity = [&](Index part) {
    return std::ssize(possible_holders(job.matrix().bucket(), part)) > minority;
  };
  if (control::has_ended(job.state()) && control::pins_matrix(job)) probe("audit.acknowledged_pin_after_end");
  const bool by_outcome = !control::pins_matrix(job) && !job.has_patch() && control::has_ended(job.state()) &&
                          !std::ranges::all_of(std::views::iota(Index(0), parts), has_parity);
  probe(by_outcome ? "audit.acknowledged_outcome" : "audit.acknowledged_input");
  if (!by_outcome) return expect_parity(job.matrix().bucket(), parts);

  expect_parity(job.result().bucket(), job.result().digests_size());
  for (Index part = 0; part < parts; ++part) {
    const std::set<std::string>& sites = sites_.at(job.id()).at(part);
    expect(sites.size() >= 2, "{} was acknowledged with part {} at one site or none", job.id(), part);
  }
}

FaultBudget::Nodes AcknowledgementAuditor::possible_holders(const std::string& bucket, Index block) const {
  FaultBudget::Nodes holders = cluster_.workers();
  std::erase_if(holders, [&](const world::Node* machine) {
    node::Worker* worker = cluster_.process(*machine);
    return worker && !fault_budget_.damaged().contains(machine->name()) &&
           !worker->store().has_piece_of(bucket, block);
  });
  return holders;
}

}  // namespace farsolve::simulation
