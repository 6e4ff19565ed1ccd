#include "job/protocol/attempt_failure.hpp"

#include "numeric/verdict/answer.hpp"

namespace farsolve::job {
namespace {

// The entries of the scaled matrix are at most 2. Refinement repairs growth up to about these figures.
constexpr double kMostGrowthFp64 = 1e10;
constexpr double kMostGrowthFp32 = 1e5;
// Lifted rows begin with entries of up to 1e11.
constexpr double kMostGrowthWhenLifted = 1e13;
// A zero pivot shows only that the condition times the growth is beyond FP64. So it counts as proof with next
// to no growth, or with as much as any large matrix has, once its columns are in a random order.
constexpr double kSlightGrowth = 64, kOrdinaryGrowth = 1e4;

// FP32 pivots stop falling at a floor of rounding errors, and refinement needs them well above it
// (journal/0172).
constexpr double kNoisePerNorm = 1.2e-6;
constexpr Index kManyPivots = 64;

// Below this, a step of refinement costs more than split products save.
constexpr Index kLeastSplitOrder = 6000;
// Of the scaled entries' mean magnitude in the heaviest column: about 1 if random, under 0.04 for boundary
// elements. Elements grow in such full matrices, and their refinement has no digit to spare (journal/0101).
constexpr double kMostSplitDensity = 0.05;

}  // namespace

bool may_split_products(const pb::Attempt& attempt, const numeric::Scaling& scaling) {
  const Index n = std::ssize(scaling.row_exponents);
  return attempt.precision() == pb::FP32 && n >= kLeastSplitOrder &&
         scaling.norm1 <= kMostSplitDensity * double(n);
}

bool pivots_drowned(const pb::Attempt& attempt, const numeric::Scaling& scaling, Index width,
                    double largest) {
  return attempt.precision() == pb::FP32 && width >= kManyPivots && largest < kNoisePerNorm * scaling.norm1;
}

std::optional<AttemptFailure> flaw_in(const numeric::Scaling& scaling) {
  if (scaling.nonfinite_row >= 0) {
    return AttemptFailure{Outcome::inaccurate,
                          fmt::format("row {} of the matrix is not finite", scaling.nonfinite_row), true};
  }
  if (scaling.zero_row < 0 && scaling.zero_col < 0) return std::nullopt;
  const bool row = scaling.zero_row >= 0;
  return AttemptFailure{
      Outcome::singular,
      fmt::format("the matrix is singular: {} {} (counting from 0) is all zeros. Look for {}",
                  row ? "row" : "column", row ? scaling.zero_row : scaling.zero_col,
                  row ? "an equation that was never assembled" : "an unknown that no equation uses"),
      true};
}

std::optional<AttemptFailure> doomed(const pb::Attempt& attempt, const lu::Growth& growth) {
  const bool low = attempt.precision() == pb::FP32, compressed = attempt.method() == pb::LOW_RANK;
  const double limit = low ? kMostGrowthFp32 : compressed ? kMostGrowthWhenLifted : kMostGrowthFp64;
  if (growth.max_u > limit || growth.max_multiplier > limit) {
    return AttemptFailure{Outcome::growth,
                          fmt::format("elements grew during elimination: max|U| = {:.2g}, max|L| = {:.2g}",
                                      growth.max_u, growth.max_multiplier)};
  }
  if (!growth.zero_pivot) return std::nullopt;
  if (low) return AttemptFailure{Outcome::ill_conditioned, "pivots vanish in single precision"};
  if (compressed) return AttemptFailure{Outcome::ill_conditioned, "pivots vanish in the compressed matrix"};
  const double grown = std::max(growth.max_u, growth.max_multiplier);
  if (grown > (attempt.shuffled_columns() ? kOrdinaryGrowth : kSlightGrowth)) {
    return AttemptFailure{
        Outcome::growth,
        fmt::format("elements grew to {:.2g} during elimination, and then a pivot was zero. If every "
                    "attempt ends so, the matrix is singular: check the model for missing supports "
                    "and duplicated elements.",
                    grown)};
  }
  return AttemptFailure{.outcome = Outcome::singular,
                        .detail = numeric::singular_reason("elimination met an exactly zero pivot"),
                        .final = true};
}

}  // namespace farsolve::job
