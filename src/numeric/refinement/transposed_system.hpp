#pragma once

#include "numeric/refinement/remote_system.hpp"

namespace farsolve::numeric {

enum class Transposition { plain, conjugate };  // Aᵀ and Aᴴ

// Sᴴ·Y and |S|ᵀ·|Y|, all n rows, from the stored input: see AdjointProducts.
template <Entry E>
using MultiplyAdjoint = std::function<Products<E>(View<const E> y)>;

// The system whose matrix is Aᵀ or Aᴴ, through A's factors and A's stored rows. Since Sᵀ = C·Aᵀ·R is as well
// equilibrated as S, find_answer() can treat it like any other. Measuring its norms takes one product of each
// kind, side by side.
template <Entry E>
RemoteSystem<E> transposed_system(const RemoteSystem<E>& system, Transposition transposition,
                                  const MultiplyAdjoint<E>& multiply_adjoint);

}  // namespace farsolve::numeric
