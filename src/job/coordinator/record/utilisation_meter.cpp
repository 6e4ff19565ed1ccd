#include "job/coordinator/record/utilisation_meter.hpp"

#include <algorithm>
#include <cmath>

#include "core/median.hpp"
#include "job/protocol/peers.hpp"

namespace farsolve::job {
namespace {

// The time constant with which the past fades.
constexpr Seconds kMemory{10};
constexpr Seconds kForgottenAfter{10};
// A poll reply this late means that its worker stood still. That is shown for a while.
constexpr Seconds kShortestPause{1};
constexpr Seconds kPauseShownFor{60};
// Less arithmetic than this says nothing of a worker's pace.
constexpr double kLeastComputingS = 0.2;

}  // namespace

UtilisationMeter::UtilisationMeter(Rpc& rpc)
    : service_(rpc.serve<pb::AskUtilisations, pb::Utilisations>(
          [this](const pb::AskUtilisations&, Buffer) { return With<pb::Utilisations>{utilisations()}; })) {}

Result<pb::Utilisations> UtilisationMeter::ask(Rpc& rpc, const Address& coordinator) {
  return capture(
      [&] { return rpc.call<pb::Utilisations>(coordinator, pb::AskUtilisations(), Seconds(3))->message; });
}

void UtilisationMeter::on_poll_reply(std::uint64_t id, Epoch epoch, Index worker_group_size,
                                     const Member& worker, const pb::solving::PollReply& poll_reply) {
  if (!attempts_.contains(id)) forget_the_silent();
  Attempt& attempt = attempts_[id];
  const Seconds expected = poll_interval(worker_group_size);
  if (now() - std::exchange(attempt.heard_at, now()) > expected + kShortestPause / 2)
    attempt.deaf_until = now();

  Trace& trace = attempt.traces[worker.name];
  const Instant before = std::exchange(trace.heard_at, now());
  const double flops = poll_reply.timed_flops() - std::exchange(trace.total_flops, poll_reply.timed_flops());
  const double computing_s = poll_reply.timed_s() - std::exchange(trace.total_s, poll_reply.timed_s());
  if (std::exchange(trace.epoch, epoch) != epoch) return;

  const Seconds gap = now() - before;
  if (gap > expected + kShortestPause && before >= attempt.deaf_until) {
    trace.pause = gap - expected;
    trace.paused_at = now();
  }
  const double kept = std::exp(-gap / kMemory);
  trace.flops = kept * trace.flops + flops;
  trace.computing_s = kept * trace.computing_s + computing_s;
  trace.available_s = kept * trace.available_s + gap.count() * worker.threads;
}

void UtilisationMeter::forget_the_silent() {
  for (auto& [id, attempt] : attempts_)
    std::erase_if(attempt.traces,
                  [](const auto& one) { return now() - one.second.heard_at > kForgottenAfter; });
  std::erase_if(attempts_, [](const auto& attempt) { return attempt.second.traces.empty(); });
}

std::optional<double> UtilisationMeter::usual_rate(const Attempt& attempt) {
  std::vector<double> rates;
  for (const auto& [name, trace] : attempt.traces) {
    if (trace.computing_s >= kLeastComputingS && trace.flops > 0)
      rates.push_back(trace.flops / trace.computing_s);
  }
  if (rates.size() < 2) return std::nullopt;
  return median(std::move(rates));
}

pb::Utilisations UtilisationMeter::utilisations() {
  forget_the_silent();
  std::map<std::string, pb::Utilisation> by_name;
  for (const auto& [id, attempt] : attempts_) {
    const std::optional<double> usual = usual_rate(attempt);
    for (const auto& [name, trace] : attempt.traces) {
      pb::Utilisation& utilisation = by_name[name];
      utilisation.set_worker(name);
      if (trace.available_s > 0)
        utilisation.set_busy(std::min(1.0, utilisation.busy() + trace.computing_s / trace.available_s));
      // A slow machine is slow in each of its jobs.
      if (usual && trace.computing_s >= kLeastComputingS)
        utilisation.set_pace(std::max<double>(utilisation.pace(), trace.flops / trace.computing_s / *usual));
      if (now() - trace.paused_at < kPauseShownFor)
        utilisation.set_paused_s(std::max<double>(utilisation.paused_s(), trace.pause.count()));
    }
  }
  pb::Utilisations all;
  for (auto& [name, utilisation] : by_name) *all.add_workers() = std::move(utilisation);
  return all;
}

}  // namespace farsolve::job
