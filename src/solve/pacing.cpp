#include "solve/pacing.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "lu/rebalance.hpp"

namespace farsolve::solve {
namespace {

constexpr Seconds kShortestLook{1.5};
constexpr double kLookPartOfEpoch = 0.25;
// A move stops everybody for a new epoch, and for the bytes of the worker that sends or gets most.
constexpr double kNewEpochS = 0.8;
constexpr double kMovedBytesPerS = 150e6;
constexpr double kLeastGain = 0.05;
// Differences between remembered paces this small are noise.
constexpr double kPaceNoise = 0.12;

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
      seats[worker].pace = std::clamp(remembered[worker] / usual, 0.5, 1.15);
    }
  }
  return seats;
}

Pacer::Pacer(const Crew& crew, const lu::Layout& layout, lu::Placement placement, Bytes scalar_bytes)
    : crew_(crew),
      layout_(layout),
      placement_(std::move(placement)),
      scalar_bytes_(scalar_bytes),
      efforts_(crew.size()) {}

void Pacer::on_pulse(WorkerId worker, const wire::Pulse& pulse) {
  efforts_[worker] = {pulse.timed_flops(), pulse.timed_s()};
}

// Slowness counts only if it shows in two looks in a row.
Paces Pacer::wait_for_imbalance(const std::function<Index()>& step) {
  const Instant began = now();
  std::vector<double> earlier(crew_.size());
  for (;;) {
    const std::vector<Effort> before = efforts_;
    const Seconds look = std::max(kShortestLook, kLookPartOfEpoch * (now() - began));
    sleep_for(look);
    std::vector<double> rates(crew_.size());
    for (WorkerId worker = 0; worker < crew_.size(); ++worker) {
      const double seconds = efforts_[worker].seconds - before[worker].seconds;
      const double rate =
          seconds > 0.1 * look.count() ? (efforts_[worker].flops - before[worker].flops) / seconds : 0;
      if (rate > 0 && earlier[worker] > 0) rates[worker] = std::max(rate, earlier[worker]);
      earlier[worker] = rate;
    }
    if (2 * std::ranges::count(rates, 0) < crew_.size() && worth_moving(rates, step())) break;
  }
  Paces paces;
  for (WorkerId worker = 0; worker < crew_.size(); ++worker)
    paces[crew_.members()[worker].name] = placement_.seats[worker].pace;
  return paces;
}

bool Pacer::worth_moving(const std::vector<double>& rates, Index step) {
  const double usual = median(rates);
  for (WorkerId worker = 0; worker < crew_.size(); ++worker) {
    placement_.seats[worker].pace = rates[worker] > 0 ? rates[worker] / usual : 1;
  }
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
  if (moving_s > (1 - kLeastGain) * staying_s) return false;
  spdlog::info("moving tiles at step {} should cut the time left from {:.1f} to {:.1f} s", step, staying_s,
               moving_s);
  return true;
}

}  // namespace farsolve::solve
