#pragma once

#include "farsolve/job.pb.h"
#include "numeric/unit_free_scaling.hpp"

namespace farsolve::simulation {

// Those in which the attempt factors A, unless they are A's own.
template <numeric::Entry E>
std::optional<numeric::TransposedScaling> special_scales(const pb::Attempt& attempt, numeric::RowBlock<E> a) {
  std::optional<numeric::TransposedScaling> scales;
  if (attempt.scaled_for_transpose()) scales = numeric::TransposedScaling::of(a);
  if (!attempt.unit_free()) return scales;
  return unit_free_scaling(numeric::ScalingPasses::of(a), scales ? &scales->of_transpose : nullptr).scales;
}

}  // namespace farsolve::simulation
