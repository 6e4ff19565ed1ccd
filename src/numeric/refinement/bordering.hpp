#pragma once

#include <memory>

#include "numeric/system/remote_system.hpp"

namespace farsolve::numeric {

// Makes the factors of S₀ serve a matrix S that differs from it only in the rows I and the columns J, which
// include all that S has more. It needs no entry of S₀.
//
// Let z be x without its unknowns J. Then S·x = r holds if, for some λ,
//
//   S₀·z = r − S[:, J]·x[J] outside the rows I, and λ in them;   z[J] = 0;   S[I, :]·x = r[I].
//
// So z = z₀ + Z·u for u = (λ, x[J]), and the last two are a square system for u. Z takes one solve for each
// row and column. After that, a solve with S takes one with S₀.
template <Entry E>
class Bordering {
 public:
  // Both lists ascend. `old` must be able to solve, and may have a fine copy.
  Bordering(RemoteSystem<E> old, Index n, std::vector<Index> rows, std::vector<Index> cols);

  // The solves that need nothing of S. They come first.
  void solve_for_rows();
  // Takes over A[I, :] and A[:, J], each row after row. The system cannot multiply yet. Its factors are rough
  // whatever the old ones were, so nothing that they say of the matrix is believed.
  RemoteSystem<E> finish(Scaling scaling, Buffer of_rows, Buffer of_cols);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace farsolve::numeric
