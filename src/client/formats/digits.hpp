#pragma once

#include <array>
#include <set>
#include <span>

#include "core/units.hpp"

namespace farsolve::client {

// Tells from the numbers of a text how many digits they were rounded to. Errors of that size can hold a body
// that has no supports, so the verdict must know of them.
class Digits {
 public:
  void add(std::span<const double> numbers);
  // Half a unit in the last digit of the longest number, relative to its first. It is zero if they have all
  // the digits of float64, or look exact: they are whole and written in full, or few are long, as when typed.
  // Short numbers are rounded ones if there are many, and the small ones have as many digits as the large.
  double rounding() const;

 private:
  Index most_ = 0;
  std::set<double> long_ones_;                  // the first few
  std::array<std::set<double>, 2> short_ones_;  // of two digits, and of three
  bool all_whole_ = true;
  double largest_ = 0;
};

}  // namespace farsolve::client
