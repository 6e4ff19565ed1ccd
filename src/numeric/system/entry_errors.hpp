#pragma once

#include <limits>

namespace farsolve::numeric {

// How hard the verdict looks for errors in the matrix that nobody has stated: see rounded_body.hpp. Records
// hold these numbers.
enum class Scrutiny {
  none,           // the user vouches for the entries
  usual,          // if it is very soft
  short_numbers,  // always, since some entries have few digits, or may have
};

// By so much of itself, each of the user's numbers may be off.
struct EntryErrors {
  double of_matrix = std::numeric_limits<double>::epsilon();
  double of_rhs = std::numeric_limits<double>::epsilon();
  Scrutiny scrutiny = Scrutiny::usual;
  bool rhs_is_vouched_for = false;  // or else its digits are looked at: see rounded_loads.hpp
};

}  // namespace farsolve::numeric
