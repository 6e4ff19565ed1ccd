#pragma once

#include "numeric/refinement/condition.hpp"
#include "numeric/refinement/refinement.hpp"

// Short numbers may be rounded or exact, and no file says which. Taking them all for rounded would refuse
// many sound systems. So their last digits count for one question only: are they all that holds a floating
// body?
namespace farsolve::numeric {

struct RoundedBody {
  double rounding;     // beside the entries
  std::string moving;  // from describe_null_vector()
};

// Finds one if a few motions are far softer than all others, as chance would not make them, and the rounding
// of the columns that they move can account for their stiffness. It takes three solves, and for such motions
// a pass.
template <Entry E>
std::optional<RoundedBody> find_rounded_body(const Tools<E>& tools, const InverseNorms& inverse);

}  // namespace farsolve::numeric
