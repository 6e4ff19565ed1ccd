#include "numeric/verdict/convergence.hpp"

#include <cmath>

namespace farsolve::numeric {
namespace {

// The first step only measures the start, and the second often gains little.
constexpr std::size_t kStepsToTell = 4, kStepsOfRate = 2;
// GCR gains more with each direction that it knows: over a whole search, about so many times its early rate.
constexpr double kSpeedUp = 2;
// A step that takes so much from the stiffness is finding a null vector, or a soft motion's true size.
constexpr double kSoftening = 2;
// From here on, polishing may yet prove the matrix singular.
constexpr double kNearlySingular = 1e13;
// Of the next rung. Making it is worth so many passes at kWorthPatience. That grows about as n^1.5, and a
// pass as n².
constexpr double kPassesOfTightFactors = 5, kPassesToMakeThem = 75;

double least(std::span<const RefinementStep> steps, double Errors::*measure) {
  double found = kInfinity;
  for (const RefinementStep& step : steps) found = std::min(found, step.errors.*measure);
  return found;
}

}  // namespace

double proven_condition(std::span<const RefinementStep> probe) {
  return 1 / least(probe, &Errors::scaled_normwise);
}

bool may_prove_singular(std::span<const RefinementStep> probe) {
  return proven_condition(probe) >= kNearlySingular;
}

double passes_left(std::span<const RefinementStep> probe, bool has_copy) {
  if (probe.size() < kStepsToTell || may_prove_singular(probe)) return 0;
  if (kSoftening * probe.back().errors.stiffness < least(probe.first(probe.size() - 1), &Errors::stiffness))
    return 0;
  const double error = least(probe, &Errors::size),
               before = least(probe.first(probe.size() - kStepsOfRate), &Errors::size);
  const double digits_per_pass = kSpeedUp * std::log10(before / error) / kStepsOfRate;
  const double passes =
      error < before ? std::log10(error / kLoadGoal.tolerable) / digits_per_pass : kInfinity;
  // Where plain steps fail, an iteration on the stored matrix follows. It does no better than one on a copy,
  // and does not end among soft motions.
  const bool is_soft = probe.back().errors.stiffness <= kBeyondFp32 * probe[0].errors.stiffness;
  return has_copy || is_soft ? passes : std::min(passes, kPassesOfPatience);
}

double passes_of_next_rung(Index n) {
  return kPassesOfTightFactors + kPassesToMakeThem * std::sqrt(double(kWorthPatience) / double(n));
}

}  // namespace farsolve::numeric
