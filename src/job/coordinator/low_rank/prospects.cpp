// The figures are fitted in journal/0541.
#include "job/coordinator/low_rank/prospects.hpp"

#include "scheduler/cost_model.hpp"

namespace farsolve::job::low_rank {
namespace {

// Refinement makes up for a few bad pivots.
constexpr Index kManyPivots = 64;
// Of the tolerance. Nothing that we tried converged with a usual pivot under five times as much.
constexpr double kDrownedPivot = 0.4;
// With a smaller usual pivot an attempt often fails, so it may take only this share of the dense time.
constexpr double kDoubtfulPivot = 1e-3, kShareIfDoubtful = 0.3;

// One panel's ranks may be high by chance.
constexpr Index kPanelsJudged = 3;
constexpr double kPackedNumberBytes = 2;
constexpr double kBusyShare = 2.0 / 3;  // holders wait for each other's panels

// Each holder does its part of the updates, and receives all multipliers and passes them on.
Seconds time_to_factor(double n, const pb::Attempt& attempt, double density, double threads,
                       const scheduler::Hardware& hardware) {
  const bool is_fp64 = attempt.precision() == pb::FP64;
  const double flops = density * (0.5 + density) * 2 / 3 * n * n * n * products_per_entry(attempt.dtype());
  const double bytes = density * n * n * (is_fp64 ? sizeof(double) : kPackedNumberBytes) *
                       double(numbers_per_entry(attempt.dtype()));
  return Seconds(flops / (threads * (is_fp64 ? hardware.speed.fp64 : hardware.speed.fp32)) +
                 bytes / hardware.worker_bytes_per_s) /
         kBusyShare;
}

// Only the ratio of two times matters, so the usual hardware will do.
double share_of_dense_time(Index n, Index unfactored, const pb::Attempt& attempt, double density,
                           Resources resources) {
  const scheduler::Hardware hardware{.workers = resources.workers, .sites = resources.sites};
  const scheduler::Problem dense{n, attempt.precision(), attempt.dtype()};
  const scheduler::Team team =
      scheduler::arrange(dense, {resources.workers, resources.threads, resources.sites}, hardware);
  return time_to_factor(double(unfactored), attempt, density, double(resources.ring) * resources.threads,
                        hardware) /
         scheduler::cost_of(dense, team, hardware).total();
}

}  // namespace

std::optional<AttemptFailure> poor_prospects(const pb::Attempt& attempt, const Tiling& tiling,
                                             const std::map<Index, wire::PanelReport>& panels,
                                             Resources resources, std::optional<Index> root_of) {
  // The errors of earlier steps pass for pivots in all but the first panel. Beside lifted rows, any is small.
  const auto first = panels.find(0);
  const bool shows_pivots = !root_of && attempt.precision() == pb::FP32 && first != panels.end() &&
                            first->second.has_usual_pivot() && tiling.width(0) >= kManyPivots;
  const double pivot = shows_pivots ? first->second.usual_pivot() : 1;
  if (pivot < kDrownedPivot * attempt.tolerance())
    return AttemptFailure{Outcome::inaccurate,
                          "most of the first panel's pivots are smaller than the errors of its tiles"};

  if (std::ssize(panels) < kPanelsJudged) return std::nullopt;
  double density = 1;
  for (auto panel = std::prev(panels.end(), kPanelsJudged); panel != panels.end(); ++panel)
    density = std::min(density, panel->second.density());
  const Index steps = panels.rbegin()->first + 1, n = tiling.n();
  // What is spent is spent. But until half the steps are done, a doubtful attempt answers for all of them.
  const bool doubtful = pivot < kDoubtfulPivot && 2 * steps < tiling.blocks();
  const double share = share_of_dense_time(root_of.value_or(n), doubtful ? n : n - tiling.starts[steps],
                                           attempt, density, resources);
  if (share <= (doubtful ? kShareIfDoubtful : 1)) return std::nullopt;
  return AttemptFailure{
      Outcome::incompressible,
      fmt::format("by step {}, the multipliers keep {:.0f}% of their entries", steps, 100 * density)};
}

}  // namespace farsolve::job::low_rank
