#pragma once

#include "numeric/system/remote_system.hpp"

namespace farsolve::numeric {

enum class Transposition { plain, conjugate };  // Aᵀ and Aᴴ

// The system whose matrix is Aᵀ or Aᴴ, through A's factors and A's stored rows. It has its own `scaling`, so
// find_answer() judges it as if it were stored as it stands. The factors may be in any scales, though in very
// different ones they may not serve.
// `multiply_adjoint` gives Sᴴ·Y and |S|ᵀ·|Y|, where S is A as TransposedScaling::of_stored scales it.
template <Entry E>
RemoteSystem<E> transposed_system(const RemoteSystem<E>& system, const Scaling& scaling,
                                  Transposition transposition, const Multiply<E>& multiply_adjoint);

}  // namespace farsolve::numeric
