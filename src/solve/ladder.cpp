#include "solve/ladder.hpp"

#include <algorithm>
#include <vector>

#include "numeric/answer.hpp"

namespace farsolve::solve {
namespace {

constexpr Index kUsualPanel = 256;
// A wider panel would make tiles too large to send and to save.
constexpr Index kWidestPanel = 1024;
// Each step costs a wide-area synchronization, so an attempt takes at most this many.
constexpr Index kMostSteps = 1500;
// Up to this order a job holds little memory, and may ask for any width: even 1 takes only minutes.
constexpr Index kLargestOrderOfAnyWidth = 4096;

// The entries of the scaled matrix are at most 2. Refinement repairs growth up to about these figures.
constexpr double kMostGrowthFp64 = 1e10;
constexpr double kMostGrowthFp32 = 1e5;

// FP32 pivots stop falling at a floor of rounding errors, and refinement needs them well above it
// (journal/0172).
constexpr double kNoisePerNorm = 1.2e-6;
constexpr Index kManyPivots = 64;

// Below this, a step of refinement costs more than split products save.
constexpr Index kLeastSplitOrder = 6000;
// Of the scaled entries' mean magnitude in the heaviest column: about 1 if random, under 0.04 for boundary
// elements. Elements grow in such full matrices, and their refinement has no digit to spare (journal/0101).
constexpr double kMostSplitDensity = 0.05;

Index first_panel_width(const pb::Job& job) {
  const Index asked = job.options().panel_width();
  const Index chosen = job.panel_width() > 0 ? job.panel_width() : kUsualPanel;
  const Index narrowest = job.n() > kLargestOrderOfAnyWidth ? ceil_div(job.n(), kMostSteps) : 1;
  return std::min({asked > 0 ? std::max(asked, narrowest) : chosen, kWidestPanel, job.n()});
}

pb::Attempt rung(pb::Precision precision, Index panel_width, bool shuffled) {
  pb::Attempt attempt;
  attempt.set_precision(precision);
  attempt.set_panel_width(panel_width);
  attempt.set_shuffled_columns(shuffled);
  return attempt;
}

std::vector<pb::Attempt> rungs_of(const pb::Job& job) {
  const Index first = first_panel_width(job);
  const Index smallest = std::min(first, ceil_div(job.n(), kMostSteps));
  const Index smaller = std::max(smallest, first / 4);
  std::vector<pb::Attempt> rungs;
  if (!job.options().fp64_only()) rungs.push_back(rung(pb::FP32, first, false));
  rungs.push_back(rung(pb::FP64, first, false));
  if (smaller < first) rungs.push_back(rung(pb::FP64, smaller, false));
  rungs.push_back(rung(pb::FP64, smaller, true));
  rungs.push_back(rung(pb::FP64, smallest, true));
  return rungs;
}

}  // namespace

std::optional<pb::Attempt> next_attempt(const pb::Job& job) {
  auto rungs = rungs_of(job);
  const auto climbed = std::ranges::count(job.attempts(), false, &pb::Attempt::reused_factors);
  if (climbed >= std::ssize(rungs)) return std::nullopt;
  rungs[climbed].set_dtype(job.matrix().dtype());
  return rungs[climbed];
}

bool may_reuse(const pb::Job& job, const pb::Attempt& earlier) {
  if (job.options().fp64_only() && earlier.precision() != pb::FP64) return false;
  return job.options().panel_width() == 0 || first_panel_width(job) == earlier.panel_width();
}

bool may_split_products(const pb::Attempt& attempt, const numeric::Scaling& scaling) {
  const Index n = std::ssize(scaling.row_exponents);
  return attempt.precision() == pb::FP32 && n >= kLeastSplitOrder &&
         scaling.norm1 <= kMostSplitDensity * double(n);
}

bool pivots_drowned(const pb::Attempt& attempt, const numeric::Scaling& scaling, Index width,
                    double largest) {
  return attempt.precision() == pb::FP32 && width >= kManyPivots && largest < kNoisePerNorm * scaling.norm1;
}

std::optional<Setback> doomed(const pb::Attempt& attempt, const lu::Growth& growth) {
  const bool low = attempt.precision() == pb::FP32;
  const double limit = low ? kMostGrowthFp32 : kMostGrowthFp64;
  if (growth.max_u > limit || growth.max_multiplier > limit) {
    return Setback{"growth", fmt::format("elements grew during elimination: max|U| = {:.2g}, max|L| = {:.2g}",
                                         growth.max_u, growth.max_multiplier)};
  }
  if (!growth.zero_pivot) return std::nullopt;
  if (low) return Setback{"ill_conditioned", "pivots vanish in single precision"};
  return Setback{"singular", numeric::singular_reason("elimination met an exactly zero pivot"), true};
}

std::optional<Setback> flaw_in(const numeric::Scaling& scaling) {
  if (scaling.nonfinite_row >= 0) {
    return Setback{"inaccurate", fmt::format("row {} of the matrix is not finite", scaling.nonfinite_row),
                   true};
  }
  if (scaling.zero_row < 0 && scaling.zero_col < 0) return std::nullopt;
  const bool row = scaling.zero_row >= 0;
  return Setback{
      "singular",
      fmt::format("the matrix is singular: {} {} (counting from 0) is all zeros. Look for {}",
                  row ? "row" : "column", row ? scaling.zero_row : scaling.zero_col,
                  row ? "an equation that was never assembled" : "an unknown that no equation uses"),
      true};
}

std::string exhausted_reason(const pb::Job& job) {
  return fmt::format(
      "no answer passed the accuracy gate in {} attempts, down to panel width {} with shuffled columns. The "
      "last: {}",
      job.attempts_size(), job.attempts().rbegin()->panel_width(), job.attempts().rbegin()->detail());
}

}  // namespace farsolve::solve
