#pragma once

#include "numeric/verdict/digits_needed.hpp"
#include "numeric/verdict/look.hpp"

// Errors that do not show in every entry count for one question: are they all that holds a floating body?
namespace farsolve::numeric {

struct Hold {
  double rounding = 0;      // their relative size if so, and else zero
  int digits = kAllDigits;  // an x that needs more would be looked at more closely
};

// There are three signs of that:
// - Most entries are short, and their rounding can change the `weakest` motion by its own size.
// - The rows or the columns nearly sum to zero, as a free body's do, and what is left is noise or the
//   rounding of their own digits (see line_sums.hpp).
// - Entries differ from their mirror images by noise or by a print, which can change that motion as much.
// The last two take two passes, which fetch a few lines. Those are spent only if the look shows short numbers
// or noise, or if x needs so many digits that it would get a warning. The look must have been made.
template <Entry E>
Hold what_holds_the_body(const Tools<E>& tools, const Look<E>& look, const InverseNorms& inverse,
                         Candidate<E> weakest, int digits_needed);

}  // namespace farsolve::numeric
