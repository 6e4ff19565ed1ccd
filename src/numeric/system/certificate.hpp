#pragma once

#include <cstdint>

#include "numeric/scaling.hpp"
#include "numeric/system/entry_errors.hpp"

namespace farsolve::numeric {

// Of all in the scales that a verdict depends on.
std::uint64_t fingerprint_of(const Scaling& scaling);

// What the look at the matrix's own numbers means for an x that needs so many digits: see digits_needed().
struct DigitLimits {
  int held = 0;     // up to here, rounding is not what holds the model. Beyond, nobody has asked yet
  int trusted = 0;  // beyond, x gets a warning
};

// What an accepted answer has shown of the matrix itself: it is not singular, and its inverse is so large.
// It spares a later search that work, and never changes its verdict. So it names all that it rests on.
struct Certificate {
  double condition = 0;
  double log2_inverse_norm = 0;  // of W·S⁻¹, which may be out of FP64's range
  EntryErrors judged = {};       // it is held in spite of these. Those of b play no part.
  std::uint64_t scales = 0;      // the fingerprint of those that make S and W
  DigitLimits digits = {};

  bool serves(const EntryErrors& errors, const Scaling& scaling) const {
    return judged.of_matrix >= errors.of_matrix && judged.scrutiny >= errors.scrutiny &&
           scales == fingerprint_of(scaling);
  }
};

}  // namespace farsolve::numeric
