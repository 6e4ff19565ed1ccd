#pragma once

#include "numeric/remote_system.hpp"

namespace farsolve::numeric {

// Lower bounds, nearly always within a factor of three, for the matrix that the factors multiply out to.
// They are infinite if a solve gave an infinity or a NaN.
struct InverseNorms {
  double scaled = 0;  // ‖S⁻¹‖₁
  Wide unscaled = 0;  // ‖C·S⁻¹‖∞: how far a residual can move x
};

// Takes three solves, one after the other.
template <Entry E>
InverseNorms estimate_inverse_norms(const RemoteSystem<E>& system);

}  // namespace farsolve::numeric
