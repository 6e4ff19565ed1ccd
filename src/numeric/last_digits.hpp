#pragma once

#include <span>
#include <vector>

// What numbers show of how they were rounded: to so many decimal or binary digits, or places.
namespace farsolve::numeric {

// Whether most of a small sample have fewer digits than float64, and are not just integers. It takes
// microseconds.
bool looks_rounded(std::span<const double> numbers);

struct LastDigits {
  // For each number, one unit in its last digit. There are none if the numbers look exact: they have all the
  // digits of float64, are integers, are few, or are mostly shorter than the longest.
  std::vector<double> units;
  bool is_fixed = false;  // the units are all the same
};
LastDigits last_digits_of(std::span<const double> numbers);

}  // namespace farsolve::numeric
