#pragma once

#include "numeric/verdict/forward_error.hpp"

namespace farsolve::numeric {

// Much software keeps no more, and may leave no trace of that.
inline constexpr int kUsualDigits = 7;
// No x needs more.
inline constexpr int kAllDigits = 17;

// That keep a change under a tenth, if it is so many times the error.
int digits_for(double magnification);

// With so many digits in each entry of A and b, rounding cannot change x by a tenth. Each unknown is weighed
// by its effect on the equations, so the figure is the same in any units.
// It is a bound from the norms, which may be far too high. Where that would cause a warning, two solves
// sharpen it. Each candidate comes from the refinement in its place.
template <Entry E>
int digits_needed(const Tools<E>& tools, const InverseNorms& inverse,
                  std::span<const Candidate<E>> candidates, std::span<const Refinement<E>> refinements);

}  // namespace farsolve::numeric
