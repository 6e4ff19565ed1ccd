#pragma once

#include <vector>

#include "core/digest.hpp"
#include "examples/example.hpp"
#include "numeric/matrix.hpp"
#include "tests/simulation/dice.hpp"

namespace farsolve::simulation {

// A·X = B in memory, and what the cluster must make of it.
struct System {
  System(const examples::Family& family, Index n, Index rhs_count, Dice& dice);
  System with_other_loads(Index rhs_count, Dice& dice) const;

  Buffer part(Index index) const;
  // Promise 2's measure for the worst right-hand side, in extended precision.
  double backward_error(const Buffer& x) const;
  bool may_be_refused() const;
  // Whether the first attempt has no excuse for failing.
  bool is_well_behaved(bool in_fp64) const;

  examples::Family family;
  Index n;
  Index rhs_count = 1;
  Buffer a;  // row after row
  Buffer b;  // likewise
  std::vector<Digest> part_digests;
  numeric::Matrix<double> scaled;  // the equilibrated A, which is what gets factored
  double condition = 0;            // of that, by LAPACK
};

}  // namespace farsolve::simulation
