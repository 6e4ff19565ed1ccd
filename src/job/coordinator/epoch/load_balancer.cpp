#include "job/coordinator/epoch/load_balancer.hpp"

#include <algorithm>
#include <cmath>

#include "core/median.hpp"
#include "lu/dense/layout/rebalance.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kShortestLook{1};
constexpr double kLookPartOfEpoch = 0.1;
// Paces wander, so an imbalance is expected to last only this many times as long as it already has.
constexpr double kPersistence = 3;
constexpr Seconds kForEver{HUGE_VAL};
// A move stops everybody for a new epoch, for a step, and for the bytes of the worker that moves most.
constexpr Seconds kQuickestNewEpoch{1};
// Where workers pause, setting up is only a third of a new epoch's waits for all of them.
constexpr double kSetUpsAmongPauses = 3;
constexpr double kMovedBytesPerS = 200e6;
// Differences between remembered paces this small are noise.
constexpr double kPaceNoise = 0.12;

// Parts of a look that a worker spends in products.
constexpr double kLeastBusy = 0.05;
constexpr double kSaturated = 0.55;
// The most that a worker is trusted to beat the median by, unless it is saturated.
constexpr double kFastest = 1.15;

// Zero stands for unknown.
double median_of_known(std::vector<double> values) {
  std::erase(values, 0);
  return values.empty() ? 0 : median(std::move(values));
}

}  // namespace

std::vector<lu::WorkerSlot> paced_worker_slots(const pb::Job& job, const WorkerGroup& worker_group,
                                               const Paces& paces) {
  std::vector<double> remembered;
  for (const wire::SurvivingState& surviving : worker_group.surviving())
    remembered.push_back(surviving.bytes_flops_per_s());
  const double usual = median_of_known(remembered);

  std::vector<lu::WorkerSlot> worker_slots = worker_group.worker_slots();
  for (WorkerId worker = 0; worker < worker_group.size(); ++worker) {
    worker_slots[worker].flops_per_element = std::max(lu::kLeastFlopsPerElement, job.flops_per_element());
    if (const auto measured = paces.find(worker_group.members()[worker].name); measured != paces.end()) {
      worker_slots[worker].pace = measured->second;
    } else if (remembered[worker] > 0 && std::abs(remembered[worker] / usual - 1) > kPaceNoise) {
      worker_slots[worker].pace = std::clamp(remembered[worker] / usual, 0.5, kFastest);
    }
  }
  return worker_slots;
}

LoadBalancer::LoadBalancer(const WorkerGroup& worker_group, const lu::Layout& layout, lu::Placement placement,
                           Bytes scalar_bytes, double least_gain, JobLog log)
    : worker_group_(worker_group),
      layout_(layout),
      placement_(std::move(placement)),
      scalar_bytes_(scalar_bytes),
      least_gain_(least_gain),
      log_(log),
      work_done_(worker_group.size()) {}

void LoadBalancer::on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) {
  work_done_[worker] = {poll_reply.timed_flops(), poll_reply.timed_s()};
}

Paces LoadBalancer::wait_for_imbalance(const std::function<Index()>& step, Index earlier_moves,
                                       Seconds set_up) {
  new_epoch_ = std::max(kQuickestNewEpoch, set_up * (layout_.expects_pauses() ? kSetUpsAmongPauses : 1));
  const Instant began = now();
  Instant since = began;
  for (std::vector<Work> before = work_done_;;) {
    sleep_for(std::max(kShortestLook, kLookPartOfEpoch * (now() - began)));
    const Seconds lasted = now() - since;
    const auto steady = prospect(before, lasted, step());
    if (!pays(steady, kForEver)) {
      before = work_done_;
      since = now();
    }
    if (!pays(steady, kPersistence * lasted / std::exp2(earlier_moves))) continue;
    log_.info("Moving tiles at step {} should cut the time left from {:.1f} to {:.1f} s", step(),
              steady->staying_s, steady->moved_s + steady->cost_s);
    Paces paces;
    for (WorkerId worker = 0; worker < worker_group_.size(); ++worker)
      paces[worker_group_.members()[worker].name] = placement_.worker_slots[worker].pace;
    return paces;
  }
}

// Slowness counts only if it keeps the worker busy: one that has time to spare only seems slow,
// because its transfers come in the same bursts as its arithmetic.
std::optional<double> LoadBalancer::measure_paces(const std::vector<Work>& before, Seconds elapsed) {
  std::vector<double> rates(worker_group_.size());
  std::vector<bool> saturated(worker_group_.size());
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    const double seconds = work_done_[worker].seconds - before[worker].seconds;
    const double busy = seconds / (elapsed.count() * worker_group_.members()[worker].threads);
    if (busy > kLeastBusy) rates[worker] = (work_done_[worker].flops - before[worker].flops) / seconds;
    saturated[worker] = busy > kSaturated;
  }
  if (2 * std::ranges::count(rates, 0) >= worker_group_.size()) return std::nullopt;
  const double usual = median_of_known(rates);
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    const double pace = rates[worker] / usual;
    placement_.worker_slots[worker].pace = saturated[worker] ? pace : std::clamp(pace, 1.0, kFastest);
  }
  return usual;
}

std::optional<LoadBalancer::Prospect> LoadBalancer::prospect(const std::vector<Work>& before, Seconds elapsed,
                                                             Index step) {
  const auto usual = measure_paces(before, elapsed);
  if (!usual || step >= layout_.steps()) return std::nullopt;
  const lu::Placement moved = lu::rebalance(layout_, placement_, step);
  std::vector<double> bytes(worker_group_.size());
  for (Index number = 0; number < layout_.tiles(); ++number) {
    if (moved.holders[number] == placement_.holders[number]) continue;
    for (const WorkerId end : {moved.holders[number], placement_.holders[number]}) {
      bytes[end] += layout_.elements(layout_.tile(number)) * scalar_bytes_;
    }
  }
  const double staying_s = lu::time_to_finish(layout_, placement_, step) / *usual;
  return Prospect{
      staying_s, lu::time_to_finish(layout_, moved, step) / *usual,
      new_epoch_.count() + staying_s / (layout_.steps() - step) + std::ranges::max(bytes) / kMovedBytesPerS};
}

bool LoadBalancer::pays(const std::optional<Prospect>& prospect, Seconds imbalance_lasts) const {
  if (!prospect) return false;
  const double horizon_s = std::min(prospect->staying_s, imbalance_lasts.count());
  return horizon_s * prospect->moved_s / prospect->staying_s + prospect->cost_s <=
         (1 - least_gain_) * horizon_s;
}

}  // namespace farsolve::job
