#pragma once

#include "numeric/refinement/remote_system.hpp"

namespace farsolve::numeric {

enum class Transposition { plain, conjugate };  // Aᵀ and Aᴴ

// Sᴴ·Y and |S|ᵀ·|Y|, all n rows, from the stored input, where S is A as `of_stored` scales it: see
// TransposedScaling and AdjointProducts.
template <Entry E>
using MultiplyAdjoint = std::function<Products<E>(View<const E> y)>;

// The system whose matrix is Aᵀ or Aᴴ, through A's factors and A's stored rows. It has its own `scaling`, so
// find_answer() judges it as if it were stored as it stands. The factors may be in any scales, though in very
// different ones they may not serve.
template <Entry E>
RemoteSystem<E> transposed_system(const RemoteSystem<E>& system, const Scaling& scaling,
                                  Transposition transposition, const MultiplyAdjoint<E>& multiply_adjoint);

}  // namespace farsolve::numeric
