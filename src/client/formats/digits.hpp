#pragma once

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
  double rounding() const;

 private:
  Index most_ = 0;
  std::set<double> long_ones_;  // the first few
  bool all_whole_ = true;
  double largest_ = 0;
};

}  // namespace farsolve::client
