#include "tests/simulation/completeness_auditor.hpp"

#include "core/api/parts.hpp"
#include "job/passes/broadcast.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "matrix/sources/division.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

namespace wire = job::wire;

// Others come from the workers' reports, and may interrupt a pass.
bool comes_from_refinement(std::string_view outcome) {
  return outcome == "solved" || outcome == "too_rough" || outcome == "too_soft" ||
         outcome == "ill_conditioned" || outcome == "singular" || outcome == "undetermined";
}

// The slabs are gathered beside the first passes, and this verdict rests on no product.
bool is_verdict_on_zero_pivot(const pb::Attempt& attempt) {
  const auto verdict = job::doomed(attempt, {.zero_pivot = true});
  return scheduler::outcome_of(attempt) == verdict->outcome && attempt.detail().starts_with(verdict->detail);
}

}  // namespace

Index count_parts_of_passes(const pb::Job& job, const codec::Cut* cut) {
  return cut ? matrix::Division(cut->rows()).grown_to(job.n()).groups()
             : MatrixParts{job.n(), job.matrix().dtype()}.count();
}

void CompletenessAuditor::on_record(const pb::Job& job, const codec::Cut* cut) {
  const pb::Job before = std::exchange(jobs_[job.id()], job);
  if (job.state() == pb::RUNNING) parts_[job.epoch()] = count_parts_of_passes(job, cut);
  const int last = before.attempts_size() - 1;
  if (last < 0 || last >= job.attempts_size() || before.attempts(last).outcome() != "running") return;
  const std::string& outcome = job.attempts(last).outcome();
  const auto pass = latest_.find({before.epoch(), job::kCoordinatorsStream, before.coordinator()});
  if (!comes_from_refinement(outcome) || pass == latest_.end()) return;
  if (met_zero_pivot_.contains(before.epoch()) && is_verdict_on_zero_pivot(job.attempts(last))) return;
  expect(pass->second.unanswered.empty(), "{} was judged {} by a pass that lacks {} parts", job.id(), outcome,
         pass->second.unanswered.size());
  probe("audit.verdict_after_complete_pass");
}

void CompletenessAuditor::on_event(const Event& event) {
  if (const auto asked = gatherings_.answered_by(event); asked && body_of<wire::Growth>(event).zero_pivot())
    met_zero_pivot_.insert(asked->message.epoch());
  if (const auto asked = message_in<wire::ReadParts>(event);
      asked &&
      (asked->task() == wire::ReadParts::MULTIPLY || asked->task() == wire::ReadParts::MULTIPLY_SIGNED ||
       asked->task() == wire::ReadParts::MULTIPLY_NEAR)) {
    const wire::Shared& shared = asked->shared();
    Pass& pass = latest_[{shared.epoch(), shared.stream(), event.from}];
    if (shared.pass() > pass.number) {
      expect(pass.unanswered.empty(), "{} went on from pass {} of epoch {} without {} parts", event.from,
             pass.number, shared.epoch(), pass.unanswered.size());
      probe("audit.pass");
      pass.number = shared.pass();
      for (Index part = 0; part < parts_.at(shared.epoch()); ++part) pass.unanswered.insert(part);
    }
  }
  if (const auto asked = readings_.answered_by(event)) {
    const wire::Shared& shared = asked->message.shared();
    const auto pass = latest_.find({shared.epoch(), shared.stream(), event.to});
    if (pass == latest_.end() || pass->second.number != shared.pass()) return;
    for (const wire::StoredBlock& part : asked->message.parts()) pass->second.unanswered.erase(part.index());
    for (const Index part : asked->message.planned_parts()) pass->second.unanswered.erase(part);
  }
}

}  // namespace farsolve::simulation
