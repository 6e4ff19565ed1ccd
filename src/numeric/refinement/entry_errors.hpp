#pragma once

#include <limits>

namespace farsolve::numeric {

// By so much of itself, each of the user's numbers may be off.
struct EntryErrors {
  double of_matrix = std::numeric_limits<double>::epsilon();
  double of_rhs = std::numeric_limits<double>::epsilon();
  bool looks_rounded = false;  // the matrix's may be off by more: see rounded_body.hpp
};

}  // namespace farsolve::numeric
