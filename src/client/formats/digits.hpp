#pragma once

#include <array>
#include <bitset>
#include <set>
#include <span>

#include "core/units.hpp"

namespace farsolve::client {

// Tells from the numbers of a text how many digits they were rounded to. Errors of that size can hold a body
// that has no supports, or decide x, so the verdict must know of them.
class Digits {
 public:
  void add(std::span<const double> numbers);
  // Half a unit in the last digit of the longest number, relative to its first. Some numbers that are much
  // longer, or have all the digits of float64, do not hide it. It is zero if the numbers look exact: they are
  // whole and written in full, or few are long, as when typed.
  // Short numbers are rounded ones if there are many, and the small ones have as many digits as the large.
  double rounding() const;
  // Loads are fewer, so less is enough. But typed ones may be many: a ramp, or halves and quarters.
  double rounding_of_loads() const;

 private:
  static constexpr Index kAllDigits = 16;

  // The numbers of one length.
  struct Alike {
    Index count = 0;
    Index in_ramps = 0;          // each as far from the one before it, as that is from the one before
    std::set<double> first_few;  // that differ
    std::bitset<10> last_digits;
    double least = 0, largest = 0;
    bool all_whole = true;
  };

  double rounding_if(bool (*look_computed)(Index digits, const Alike&)) const;

  std::array<Alike, kAllDigits + 1> by_length_;
  std::array<double, 2> latest_{};
};

}  // namespace farsolve::client
