#pragma once

#include <span>

#include "numeric/range.hpp"

// Short numbers that are multiplied by one factor, as for other units, get all their digits back. But they
// remain whole multiples of what their last digit has become.
namespace farsolve::numeric {

// Of numbers that were then printed with fifteen or sixteen digits.
inline constexpr double kNoiseOfText = 5e-15;

// That, for numbers that had up to about eight digits; or zero. The magnitudes are different, and ascend.
double common_factor(std::span<const double> magnitudes, double noise = kEpsilon);

}  // namespace farsolve::numeric
