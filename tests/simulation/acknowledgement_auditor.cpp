#include "tests/simulation/acknowledgement_auditor.hpp"

#include "control/keys.hpp"
#include "core/parts.hpp"
#include "farsolve/control.pb.h"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {

void AcknowledgementAuditor::on_write(const Address& writer, const control::Entry& entry) {
  if (!entry.key.starts_with(control::kJobs.prefix)) return;
  const pb::Job job = control::decode<pb::JobRecord>(entry).job();
  const pb::Job before = std::exchange(jobs_[job.id()], job);
  // A record that comes back after the loss of the voters has its old time.
  const bool is_new = job.timing().acknowledged_at_s() > 0 && before.timing().acknowledged_at_s() == 0;
  if (is_new && !before.id().empty()) check(job);
  if (!job.has_provisional()) return;
  if (!before.has_provisional()) cluster_.announce({Moment::kind_of(Moment::kBinding), writer, writer});
  if (job.state() == pb::SOLVED && before.state() != pb::SOLVED)
    cluster_.announce({Moment::kind_of(Moment::kEarlyResult), writer, writer});
}

void AcknowledgementAuditor::check(const pb::Job& job) const {
  const Index minority = (std::ssize(cluster_.workers()) - std::ssize(cluster_.drained()) - 1) / 2;
  const auto expect_parity = [&](const std::string& bucket, Index blocks) {
    for (Index block = 0; block < blocks; ++block) {
      const Index holders = std::ssize(possible_holders(bucket, block));
      expect(holders > minority, "{} was acknowledged while only {} workers had block {} of {}", job.id(),
             holders, block, bucket);
    }
  };
  const Index parts = MatrixParts{job.n(), job.matrix().dtype()}.count();
  expect_parity(job.rhs().bucket(), job.rhs().digests_size());
  probe(control::has_ended(job.state()) ? "audit.acknowledged_outcome" : "audit.acknowledged_input");
  if (!control::has_ended(job.state())) return expect_parity(job.matrix().bucket(), parts);

  expect_parity(job.result().bucket(), job.result().digests_size());
  std::set<std::string> all_sites;
  for (const world::Node* worker : cluster_.workers()) {
    if (!cluster_.drained().contains(worker->name())) all_sites.insert(worker->site());
  }
  for (Index part = 0; part < parts; ++part) {
    std::set<std::string> sites;
    for (const world::Node* holder : possible_holders(job.matrix().bucket(), part))
      sites.insert(holder->site());
    expect(sites.size() >= std::min<std::size_t>(2, all_sites.size()),
           "{} was acknowledged with part {} at one site or none", job.id(), part);
  }
}

Allowance::Nodes AcknowledgementAuditor::possible_holders(const std::string& bucket, Index block) const {
  Allowance::Nodes holders = cluster_.workers();
  std::erase_if(holders, [&](const world::Node* machine) {
    node::Worker* worker = cluster_.process(*machine);
    return worker && !allowance_.damaged().contains(machine->name()) &&
           !worker->store().has_piece_of(bucket, block);
  });
  return holders;
}

}  // namespace farsolve::simulation
