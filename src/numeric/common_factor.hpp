#pragma once

#include <span>
#include <vector>

// Short numbers that are multiplied by one factor, as for other units, get all their digits back. But they
// remain whole multiples of what their last digit has become.
namespace farsolve::numeric {

// That, for numbers that had up to about eight digits; or zero. The magnitudes are different, and ascend.
double common_factor(std::span<const double> magnitudes);

bool is_power_of(double base, double factor);

// The short numbers that they were, but for a power of their base.
double without_factor(double number, double factor);
std::vector<double> without_factor(std::span<const double> numbers, double factor);

}  // namespace farsolve::numeric
