#pragma once

#include <span>
#include <vector>

#include "numeric/range.hpp"

// Short numbers that are multiplied by one factor, as for other units, get all their digits back. But they
// remain whole multiples of what their last digit has become.
namespace farsolve::numeric {

// Of numbers that were then printed with fifteen or sixteen digits.
inline constexpr double kNoiseOfText = 5e-15;

// That, for numbers that had up to about eight digits; or zero. The magnitudes are different, and ascend.
double common_factor(std::span<const double> magnitudes, double noise = kEpsilon);

bool is_power_of(double base, double factor);

// The short numbers that they were, but for a power of their base.
double without_factor(double number, double factor, double noise = kEpsilon);
std::vector<double> without_factor(std::span<const double> numbers, double factor, double noise = kEpsilon);

}  // namespace farsolve::numeric
