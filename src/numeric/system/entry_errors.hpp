#pragma once

#include <limits>
#include <optional>

namespace farsolve::numeric {

// How hard the verdict looks for errors in the matrix that nobody has stated: see verdict/look.hpp.
// Records hold these numbers.
enum class Scrutiny {
  none,           // the user vouches for the entries
  usual,          // at the rows' sums
  short_numbers,  // also at the digits, since some entries have few, or may have
};

// By so much of itself, each of the user's numbers may be off.
struct EntryErrors {
  double of_matrix = std::numeric_limits<double>::epsilon();
  double of_rhs = std::numeric_limits<double>::epsilon();
  Scrutiny scrutiny = Scrutiny::usual;
  bool rhs_is_vouched_for = false;   // or else its digits are looked at
  std::optional<double> shown = {};  // by the matrix's digits, once they have been. It is in `of_matrix` too.
};

}  // namespace farsolve::numeric
