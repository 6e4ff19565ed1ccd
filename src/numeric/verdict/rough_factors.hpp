#pragma once

#include "numeric/refinement/condition.hpp"
#include "numeric/refinement/refinement.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::numeric {

// What refinement with rough factors has shown of the matrix.
struct RoughFindings {
  Verdict verdict = Verdict::solved;  // that is, nothing speaks against it
  std::string reason;
  InverseNorms inverse;     // lower bounds that owe nothing to the factors' accuracy
  std::string null_vector;  // from describe_null_vector()
};

inline constexpr Index kColumnsBesideLoads = 3;
inline constexpr const char* kTooSoft =
    "The model has motions that are too soft for low-rank factors in single precision.";

// Refines the batch. In the same passes it refines three more columns, which it appends: a probe whose
// solution is known, and the two right-hand sides that the factors magnify most. If the matrix is
// singular, the probe ends as a null vector.
template <Entry E>
RoughFindings refine_with_rough_factors(const Tools<E>& tools, std::vector<Refinement<E>>& batch);

}  // namespace farsolve::numeric
