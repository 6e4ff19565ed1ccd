#pragma once

#include "numeric/refinement/condition.hpp"
#include "numeric/refinement/refinement.hpp"

// Short numbers may be rounded or exact, long ones may be noisy, and no file says which. Taking them all for
// inexact would refuse many sound systems. So errors that only the numbers show count for one question: are
// they all that holds a floating body?
namespace farsolve::numeric {

struct RoundedBody {
  double rounding;     // beside the entries
  std::string moving;  // from describe_null_vector()
};

// Finds one if the sums of the rows, or of the columns, are errors that give the softest motion its stiffness
// (see line_sums.hpp). Or if a few motions are far softer than all others, as chance would not make them, and
// the last digits of the columns that they move can account for that. A slender body needs no such gap if its
// forces show their rounding (see near_misses.hpp).
// It takes nothing unless the system's Scrutiny asks for it, then three solves, and for such motions up to
// three passes.
template <Entry E>
std::optional<RoundedBody> find_rounded_body(const Tools<E>& tools, const InverseNorms& inverse);

}  // namespace farsolve::numeric
