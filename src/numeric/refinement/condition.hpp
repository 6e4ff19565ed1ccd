#pragma once

#include "numeric/system/remote_system.hpp"

namespace farsolve::numeric {

// From here on a matrix is singular to working precision. It is LAPACK's threshold, 2⁵³.
inline constexpr double kSingularCondition = 2 / kEpsilon;

// Lower bounds, nearly always within a factor of three, for the matrix whose solves they come from.
// They are infinite if a solve gave an infinity or a NaN.
struct InverseNorms {
  double scaled = 0;  // ‖S⁻¹‖₁
  Wide weighted = 0;  // ‖W·S⁻¹‖∞: how far a residual can move x
};

// The `count` rows that hold the largest entries of W·A, or of A if there are no `weights`.
template <Entry E>
std::vector<Index> heaviest_rows(In<E> a, Index count, const Scaling* weights);

// Takes three solves, one after the other.
template <Entry E>
InverseNorms estimate_inverse_norms(const RemoteSystem<E>& system);

// The first two of those solves find two right-hand sides, the columns of the result: the unit vector that
// picks the heaviest column of S⁻¹, and the signs that add up the heaviest row of W·S⁻¹. Rough factors do.
template <Entry E>
Matrix<E> most_magnified_rhs(const RemoteSystem<E>& system);
// From the solutions for those two.
template <Entry E>
InverseNorms inverse_norms_from(const Scaling& scaling, std::span<const E> column,
                                std::span<const E> row_sums);

}  // namespace farsolve::numeric
