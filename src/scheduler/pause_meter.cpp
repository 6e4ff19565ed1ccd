#include "scheduler/pause_meter.hpp"

#include <algorithm>
#include <cmath>

namespace farsolve::scheduler {
namespace {

// Fitted in journal/0530. So often a job waits for all of its workers, and a dense one also once in so many
// columns.
constexpr double kBarriers = 10, kColumnsPerBarrier = 1280;
constexpr Seconds kTick{0.5}, kShortestPause{1}, kWindow{90};

}  // namespace

// A short job passes several barriers within one pause, but each wait is another chance to meet one.
double Pauses::slowdown(pb::Method method, Index n, Index workers, Seconds healthy) const {
  if (share == 0) return 1;
  const double barriers = kBarriers + (method == pb::DENSE ? double(n) / kColumnsPerBarrier : 0);
  const double none_pauses = std::pow(1 - share, workers);
  const double chances = std::min(barriers, (1 + healthy / length) / none_pauses);
  return 1 + share + (1 - none_pauses) * chances * length / healthy;
}

PauseMeter::PauseMeter(Runtime& runtime, const Settings& settings)
    : settings_(settings), began_(runtime.now()), scope_(runtime) {
  scope_.spawn([this] { watch(); });
}

// A pause begins half a tick before the timer is due, on average. After a longer silence than the failure
// timeout, the others have gone on without this worker.
void PauseMeter::watch() {
  for (;;) {
    const Instant before = now();
    sleep_for(kTick);
    const Seconds pause = now() - before - kTick / 2;
    if (pause >= kShortestPause && pause < Seconds(settings_.failure_timeout_s))
      pauses_.emplace_back(now(), pause);
    while (!pauses_.empty() && now() - pauses_.front().first > kWindow) pauses_.pop_front();
  }
}

Pauses PauseMeter::pauses() const {
  if (pauses_.empty()) return {};
  Seconds sum{};
  for (const auto& [end, length] : pauses_) sum += length;
  return {sum / pauses_.size(), sum / std::min<Seconds>(now() - began_, kWindow + sum)};
}

}  // namespace farsolve::scheduler
