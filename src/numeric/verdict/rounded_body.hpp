#pragma once

#include "numeric/verdict/forward_error.hpp"
#include "numeric/verdict/look.hpp"

// Errors that do not show in every entry count for one question: are they all that holds a floating body?
namespace farsolve::numeric {

// Returns their relative size if so, and else zero. There are two signs of that:
// - Most entries are short, and their rounding can change the `weakest` motion by its own size.
// - Every row nearly sums to zero, as a free body's do, and what is left is noise of either sign.
// It takes no solve and no pass unless the look shows one of them.
template <Entry E>
double rounding_that_holds_a_body(const Tools<E>& tools, const Look<E>& look, const InverseNorms& inverse,
                                  Candidate<E> weakest);

}  // namespace farsolve::numeric
