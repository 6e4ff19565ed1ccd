#pragma once

#include "farsolve/job.pb.h"
#include "numeric/transposed_scaling.hpp"

namespace farsolve::simulation {

// Those in which the attempt factors A, unless they are A's own.
template <numeric::Entry E>
std::optional<numeric::TransposedScaling> special_scales(const pb::Attempt& attempt, numeric::RowBlock<E> a) {
  if (!attempt.scaled_for_transpose()) return std::nullopt;
  return numeric::TransposedScaling::of(a);
}

}  // namespace farsolve::simulation
