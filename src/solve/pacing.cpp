#include "solve/pacing.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "lu/rebalance.hpp"

namespace farsolve::solve {
namespace {

constexpr Seconds kShortestLook{1.5};
constexpr double kLookPartOfEpoch = 0.25;
// Paces are noisy, so a move must promise much more than it costs.
// It stops everybody for a new epoch, and for the bytes of the worker that sends or gets most.
constexpr double kNewEpochS = 0.8;
constexpr double kMovedBytesPerS = 100e6;
// Differences between remembered paces this small are noise.
constexpr double kPaceNoise = 0.12;

// Parts of a look that a worker spends in trailing updates.
constexpr double kLeastBusy = 0.05;
constexpr double kSaturated = 0.75;
constexpr double kFastest = 1.15;

// Of the values that are known.
double median(std::vector<double> values) {
  std::erase(values, 0);
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

std::vector<lu::Seat> paced_seats(const Crew& crew, const Paces& paces) {
  std::vector<double> remembered;
  for (const wire::Remains& remains : crew.remains()) remembered.push_back(remains.bytes_flops_per_s());
  const double usual = median(remembered);

  std::vector<lu::Seat> seats = crew.seats();
  for (WorkerId worker = 0; worker < crew.size(); ++worker) {
    if (const auto measured = paces.find(crew.members()[worker].name); measured != paces.end()) {
      seats[worker].pace = measured->second;
    } else if (remembered[worker] > 0 && std::abs(remembered[worker] / usual - 1) > kPaceNoise) {
      seats[worker].pace = std::clamp(remembered[worker] / usual, 0.5, kFastest);
    }
  }
  return seats;
}

Pacer::Pacer(const Crew& crew, const lu::Layout& layout, lu::Placement placement, Bytes scalar_bytes,
             double least_gain)
    : crew_(crew),
      layout_(layout),
      placement_(std::move(placement)),
      scalar_bytes_(scalar_bytes),
      least_gain_(least_gain),
      efforts_(crew.size()) {}

void Pacer::on_pulse(WorkerId worker, const wire::Pulse& pulse) {
  efforts_[worker] = {pulse.timed_flops(), pulse.timed_s()};
}

// Slowness counts only if it shows in three looks in a row, and keeps the worker busy throughout: one that
// has time to spare only seems slow, because its transfers come in the same bursts as its arithmetic.
Paces Pacer::wait_for_imbalance(const std::function<Index()>& step, Index earlier_moves) {
  const Instant began = now();
  std::vector<Effort> earlier(crew_.size());
  for (Index verdicts = 0; verdicts < 2;) {
    const std::vector<Effort> before = efforts_;
    const Seconds look =
        std::max(kShortestLook * std::exp2(earlier_moves), kLookPartOfEpoch * (now() - began));
    sleep_for(look);
    std::vector<double> rates(crew_.size());
    std::vector<bool> saturated(crew_.size());
    for (WorkerId worker = 0; worker < crew_.size(); ++worker) {
      const double thread_seconds = look.count() * crew_.members()[worker].threads;
      const Effort latest{(efforts_[worker].flops - before[worker].flops) / thread_seconds,
                          (efforts_[worker].seconds - before[worker].seconds) / thread_seconds};
      const Effort last = std::exchange(earlier[worker], latest);
      const double busy = std::min(latest.seconds, last.seconds);
      if (busy > kLeastBusy)
        rates[worker] = std::max(latest.flops / latest.seconds, last.flops / last.seconds);
      saturated[worker] = busy > kSaturated;
    }
    const double usual = median(rates);
    if (2 * std::ranges::count(rates, 0) >= crew_.size()) continue;
    for (WorkerId worker = 0; worker < crew_.size(); ++worker) {
      const double pace = rates[worker] / usual;
      placement_.seats[worker].pace = saturated[worker] ? pace : std::clamp(pace, 1.0, kFastest);
    }
    verdicts = worth_moving(usual, step()) ? verdicts + 1 : 0;
  }
  Paces paces;
  for (WorkerId worker = 0; worker < crew_.size(); ++worker)
    paces[crew_.members()[worker].name] = placement_.seats[worker].pace;
  return paces;
}

bool Pacer::worth_moving(double usual, Index step) const {
  const lu::Placement moved = lu::rebalance(layout_, placement_, step);
  std::vector<double> bytes(crew_.size());
  for (Index number = 0; number < layout_.tiles(); ++number) {
    if (moved.holders[number] == placement_.holders[number]) continue;
    for (const WorkerId end : {moved.holders[number], placement_.holders[number]}) {
      bytes[end] += layout_.elements(layout_.tile(number)) * scalar_bytes_;
    }
  }
  const double staying_s = lu::time_to_finish(layout_, placement_, step) / usual;
  const double moving_s = lu::time_to_finish(layout_, moved, step) / usual + kNewEpochS +
                          std::ranges::max(bytes) / kMovedBytesPerS;
  if (moving_s > (1 - least_gain_) * staying_s) return false;
  spdlog::info("moving tiles at step {} should cut the time left from {:.1f} to {:.1f} s", step, staying_s,
               moving_s);
  return true;
}

}  // namespace farsolve::solve
