#pragma once

#include <span>

#include "numeric/refinement/refinement.hpp"

// Whether to go on with rough factors, or give way to tight ones: whichever costs fewer passes over A. It
// counts and never looks at a clock, so the same numbers take the same rungs on every run. See journal/4844.
namespace farsolve::numeric {

// From this order on, a dense solve takes longer than thirty passes. Below it, rough factors are left to fail
// by themselves.
inline constexpr Index kWorthPatience = 10'000;
// The mean of an iteration with the stored matrix in the place of a copy, after plain steps have failed.
inline constexpr double kPassesOfPatience = 52;

// ‖S‖₁·‖e‖₁ / ‖S·e‖₁ for the probe's error e, which the condition is at least.
double proven_condition(std::span<const RefinementStep> probe);
bool may_prove_singular(std::span<const RefinementStep> probe);
// Of a motion's stiffness over that of the probe's start: single precision does not see a softer one.
inline constexpr double kBeyondFp32 = 1e-6;

// What a right-hand side is likely still to take, by the steps of a probe that has not converged. It is zero
// while they are too few to tell, and while the probe is turning into a null vector, which ends the search.
double passes_left(std::span<const RefinementStep> probe, bool has_copy);

// The tight factors' own passes, and their making in passes' worth.
double passes_of_next_rung(Index n);

template <Entry E>
bool is_quicker_to_give_way(const RemoteSystem<E>& system, double passes_left) {
  return system.may_give_way && system.n() >= kWorthPatience && passes_left > passes_of_next_rung(system.n());
}

}  // namespace farsolve::numeric
