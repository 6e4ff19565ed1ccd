#pragma once

#include <array>
#include <bitset>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/units.hpp"

namespace farsolve {

// Tells from numbers how many digits they were rounded to. Errors of that size can hold a body
// that has no supports, or decide x, so the verdict must know of them.
class Digits {
 public:
  // Each load case may have a format of its own. They take turns, with so many numbers in a row.
  void tell_apart(Index load_cases, Index in_a_row);
  // Whole numbers that have an exponent are not written in full. This is the end of their text.
  void note_exponents(std::string end);
  void add(std::span<const double> numbers);
  // Half a unit in the last digit of the longest number, relative to its first. It is zero if they have all
  // the digits of float64, or look exact: they are whole and written in full, or few are long, as when typed.
  // Short numbers are rounded ones if there are many, and the small ones have as many digits as the large.
  double rounding() const;
  // Loads are fewer, so less is enough, and a few longer ones do not hide it. But typed ones may be many: a
  // ramp, or halves and quarters.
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

  double rounding_if(bool (*look_computed)(Index digits, const Alike&), double share_of_longer) const;

  std::array<Alike, kAllDigits + 1> by_length_;
  std::array<double, 2> latest_{};
  Index before_exponent_ = kAllDigits;  // the most digits that the text has there
  std::vector<Digits> load_cases_;
  Index all_load_cases_ = 0, in_a_row_ = 1, added_ = 0;
};

}  // namespace farsolve
