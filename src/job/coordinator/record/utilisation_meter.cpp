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
// A pulse this late means that its worker stood still. That is shown for a while.
constexpr Seconds kShortestPause{1};
constexpr Seconds kPauseShownFor{60};
// Less arithmetic than this says nothing of a worker's pace.
constexpr double kLeastComputingS = 0.2;

}  // namespace

EffortMeter::EffortMeter(Rpc& rpc)
    : service_(rpc.serve<pb::AskEfforts, pb::Efforts>(
          [this](const pb::AskEfforts&, Buffer) { return With<pb::Efforts>{efforts()}; })) {}

Result<pb::Efforts> EffortMeter::ask(Rpc& rpc, const Address& coordinator) {
  return capture([&] { return rpc.call<pb::Efforts>(coordinator, pb::AskEfforts(), Seconds(3))->message; });
}

void EffortMeter::on_pulse(std::uint64_t id, Epoch epoch, Index crew_size, const Member& worker,
                           const pb::solving::Pulse& pulse) {
  if (!attempts_.contains(id)) forget_the_silent();
  Attempt& attempt = attempts_[id];
  const Seconds expected = poll_interval(crew_size);
  if (now() - std::exchange(attempt.heard_at, now()) > expected + kShortestPause / 2)
    attempt.deaf_until = now();

  Trace& trace = attempt.traces[worker.name];
  const Instant before = std::exchange(trace.heard_at, now());
  const double flops = pulse.timed_flops() - std::exchange(trace.total_flops, pulse.timed_flops());
  const double computing_s = pulse.timed_s() - std::exchange(trace.total_s, pulse.timed_s());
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

void EffortMeter::forget_the_silent() {
  for (auto& [id, attempt] : attempts_)
    std::erase_if(attempt.traces,
                  [](const auto& one) { return now() - one.second.heard_at > kForgottenAfter; });
  std::erase_if(attempts_, [](const auto& attempt) { return attempt.second.traces.empty(); });
}

std::optional<double> EffortMeter::usual_rate(const Attempt& attempt) {
  std::vector<double> rates;
  for (const auto& [name, trace] : attempt.traces) {
    if (trace.computing_s >= kLeastComputingS && trace.flops > 0)
      rates.push_back(trace.flops / trace.computing_s);
  }
  if (rates.size() < 2) return std::nullopt;
  return median(std::move(rates));
}

pb::Efforts EffortMeter::efforts() {
  forget_the_silent();
  std::map<std::string, pb::Effort> by_name;
  for (const auto& [id, attempt] : attempts_) {
    const std::optional<double> usual = usual_rate(attempt);
    for (const auto& [name, trace] : attempt.traces) {
      pb::Effort& effort = by_name[name];
      effort.set_worker(name);
      if (trace.available_s > 0)
        effort.set_busy(std::min(1.0, effort.busy() + trace.computing_s / trace.available_s));
      // A slow machine is slow in each of its jobs.
      if (usual && trace.computing_s >= kLeastComputingS)
        effort.set_pace(std::max<double>(effort.pace(), trace.flops / trace.computing_s / *usual));
      if (now() - trace.paused_at < kPauseShownFor)
        effort.set_paused_s(std::max<double>(effort.paused_s(), trace.pause.count()));
    }
  }
  pb::Efforts all;
  for (auto& [name, effort] : by_name) *all.add_workers() = std::move(effort);
  return all;
}

}  // namespace farsolve::job
