#pragma once

#include <vector>

#include "core/api/patch.hpp"
#include "core/buffer.hpp"
#include "core/digest.hpp"
#include "examples/example.hpp"
#include "tests/simulation/random.hpp"

namespace farsolve::simulation {

// A·X = B in memory, and what the cluster must make of it.
struct System {
  System(const examples::Family& family, Index n, Index rhs_count, Random& rng);
  System with_other_rhs(Index rhs_count, Random& rng) const;
  System with_doubled_matrix() const;
  // Of order n, such that the patch makes this matrix of it.
  System before(const PatchIndices& patch, Index n, Random& rng) const;
  std::vector<Buffer> parts_of(const PatchIndices& patch) const;
  // Leaves the matrix as it is.
  System with_complex_rhs(Random& rng) const;

  // The same stored matrix, with right-hand sides that suit its transpose.
  System transposed(bool and_conjugated, Random& rng) const;

  Buffer part(Index index) const;
  // Promise 2's measures for the worst right-hand side, in extended precision.
  struct Errors {
    double backward = 0;
    double componentwise = 0;      // without the rows that are rounding noise beside the scaled x
    double relative_residual = 0;  // with each row divided by its largest entry, in the worse norm
  };
  Errors errors_of(const Buffer& x) const;
  bool may_be_refused() const;
  // Whether the first attempt has no excuse for failing.
  bool is_well_behaved(bool in_fp64) const;
  // Whether the transpose's scales magnify some entry of `scaled` so much that FP32's rounding can swamp it.
  bool transpose_outgrows_fp32() const;

  examples::Family family;
  Index n;
  Index rhs_count = 1;
  Dtype dtype;  // of b
  Dtype matrix_dtype;
  bool transpose = false;
  bool conjugate = false;
  Buffer a;  // row after row
  Buffer b;  // likewise
  std::vector<Digest> part_digests;
  Buffer scaled;         // the equilibrated A, column after column, which is what gets factored
  double condition = 0;  // of that, by LAPACK

 private:
  void describe_matrix();
};

}  // namespace farsolve::simulation
