#include "tests/simulation/completeness_auditor.hpp"

#include <gtest/gtest.h>

#include "job/protocol/attempt_failure.hpp"

namespace farsolve::simulation {
namespace {

namespace wire = job::wire;

// An FP64 attempt is judged singular while the first product with A is still under way.
void interrupt_a_pass(bool slab_has_zero_pivot, bool verdict_names_pivot) {
  CompletenessAuditor auditor;
  const auto send = [&]<class Message>(const Message& message, bool is_reply) {
    Packet packet{std::string(kEnvelopeSize, '\0') + message.SerializeAsString()};
    packet.header[0] = is_reply ? 3 : 2;
    packet.header[9] = std::is_same_v<Message, wire::ReadParts>;  // the call's id
    const std::string worker = "worker1";
    auditor.on_event({is_reply ? 0 : Event::kind_of<Message>(), worker, worker, &packet});
  };
  pb::Job job;
  job.set_n(4);
  job.set_epoch(1);
  job.set_state(pb::RUNNING);
  job.set_coordinator("worker1");
  pb::Attempt& attempt = *job.add_attempts();
  attempt.set_precision(pb::FP64);
  attempt.set_outcome("running");
  auditor.on_record(job);

  wire::ReadParts reading;
  reading.set_task(wire::ReadParts::MULTIPLY);
  reading.mutable_shared()->set_epoch(1);
  reading.mutable_shared()->set_pass(1);
  send(reading, false);
  wire::GatherSlab gathering;
  gathering.set_epoch(1);
  send(gathering, false);
  wire::Growth growth;
  growth.set_zero_pivot(slab_has_zero_pivot);
  send(growth, true);

  attempt.set_outcome("singular");
  attempt.set_detail(verdict_names_pivot ? job::doomed(attempt, {.zero_pivot = true})->detail : "the probe");
  auditor.on_record(job);
  std::_Exit(EXIT_SUCCESS);
}

TEST(CompletenessAuditorDeathTest, LetsOnlyAZeroPivotThatAWorkerFoundInterruptAPass) {
  EXPECT_EXIT(interrupt_a_pass(true, true), testing::ExitedWithCode(EXIT_SUCCESS), "");
  EXPECT_DEATH(interrupt_a_pass(false, true), "by a pass that lacks");
  EXPECT_DEATH(interrupt_a_pass(true, false), "by a pass that lacks");
}

}  // namespace
}  // namespace farsolve::simulation
