#include "job/coordinator/record/time_left.hpp"

#include "core/api/dtype.hpp"
#include "scheduler/low_rank_cost_model.hpp"

namespace farsolve::job {
namespace {

// Fitted in journal/0452. Right-hand sides all pass through the coordinator, in batches, and each batch takes
// several passes over the input.
constexpr Seconds kLeastLeft{1};
constexpr double kRhsBytesPerS = 4e6, kInputBytesPerS = 100e6;  // the second is of each worker
constexpr Bytes kBatchBytes = 32 * kMiB;
// Loading shows no progress, and refinement may take more passes, so neither counts as more nearly done.
constexpr double kMostOfPhase = 0.9;
// The reservation's own pace weighs as much as this part of the job.
constexpr double kWeightOfReservation = 0.3;
constexpr double kShortestPhase = 0.1;

}  // namespace

Seconds refinement_left(const pb::Job& job, Seconds spent) {
  const double n = double(job.n()), rhs_size = n * double(job.rhs_count() * entry_bytes(job.dtype()));
  const double share = n * n * double(entry_bytes(job.matrix().dtype())) /
                       double(std::max<Index>(1, job.progress().workers()));
  const Seconds work(rhs_size / kRhsBytesPerS +
                     std::max(1.0, rhs_size / kBatchBytes) * share / kInputBytesPerS);
  return std::max({std::max(scheduler::kUsualRefinement, kLeastLeft + work) - spent, spent / 4, kLeastLeft});
}

void estimate_low_rank(pb::Job& job, double factored_before, double factored, Seconds spent) {
  pb::Progress& progress = *job.mutable_progress();
  const pb::ExpectedTime& expected = job.low_rank_allocation().expected();
  const double load = std::max(expected.load_s(), kShortestPhase), factor = expected.factor_s();
  const double refine = std::max(expected.refine_s(), kShortestPhase), whole = load + factor + refine;
  const double refined =
      std::min(kMostOfPhase, double(progress.triangular_solves()) / scheduler::low_rank::kUsualPasses);
  const bool has_loaded = factored_before > 0 || progress.phase() != "loading";
  const double done =
      has_loaded ? load + factor * factored + refine * refined : std::min(spent.count(), kMostOfPhase * load);
  const double gained = done - (factored_before > 0 ? load + factor * factored_before : 0);
  const double pace =
      (spent.count() + kWeightOfReservation * whole) / (gained + kWeightOfReservation * whole);
  progress.set_fraction(done / whole);
  progress.set_estimated_remaining_s(pace * (whole - done));
}

void show_low_rank_time(pb::Job& job) {
  pb::Progress& progress = *job.mutable_progress();
  Seconds left(progress.estimated_remaining_s());
  // The reservation counts one right-hand side. Once a batch has been timed, the estimate has the others.
  if (job.rhs_count() > 1 && progress.solved_rhs_count() == 0) {
    const Seconds refining(job.timing().refine_s());
    const Bytes size = job.n() * job.rhs_count() * entry_bytes(job.dtype());
    // Helpers refine their batches side by side, but not for the transpose.
    left += job.options().transpose()
                ? std::max(double(ceil_div(size, kBatchBytes) - 1) * refining,
                           refinement_left(job, refining) - scheduler::kUsualRefinement)
                : std::max(Seconds(double(size) / kRhsBytesPerS) - refining, refining / 4);
  }
  progress.set_time_left_s(left.count());
  // Time that passes without progress, or went into earlier attempts, must not carry the bar on.
  const double spent = job.timing().solve_s();
  const double passed = std::min(progress.fraction(), spent / (spent + left.count()));
  progress.set_time_fraction(std::max(progress.time_fraction(), passed));
}

void ProgressClock::update(pb::Job& job) {
  pb::Progress& progress = *job.mutable_progress();
  const Seconds elapsed = now() - std::exchange(updated_at_, now());
  const bool refines = progress.phase() == "refining";
  if (refines) refining_ += elapsed;
  Seconds left(progress.estimated_remaining_s());
  // Once a batch has been timed, the estimate has the others.
  if (progress.solved_rhs_count() == 0) left += refinement_left(job, refining_) - scheduler::kUsualRefinement;
  // The rate is the best so far, and at first there is none.
  const Seconds reserved(job.expected_dense_s() - job.timing().solve_s());
  left += (1 - progress.fraction()) * std::max(Seconds(0), reserved - left);
  left = std::max(left, kLeastLeft);
  progress.set_time_left_s(left.count());
  const std::pair reached(progress.step(), progress.flops());
  const bool stands_still = std::exchange(reached_, reached) == reached;
  // Without a rate, the estimate has no arithmetic yet.
  if (!refines && (stands_still || progress.flops_per_s() == 0)) return;

  // With true estimates this rises evenly. A wrong one only changes how fast the rest is crossed.
  const double done = progress.time_fraction();
  progress.set_time_fraction(done + (1 - done) * elapsed / (elapsed + left));
}

}  // namespace farsolve::job
