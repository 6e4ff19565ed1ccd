#pragma once

#include "numeric/gate/gate.hpp"

namespace farsolve::numeric {

// Returns the length that each column has beside those before it.
template <Entry E>
std::vector<double> orthonormalise(const Matrix<E>& a);

// The few motions that S resists least.
template <Entry E>
struct SoftMotions {
  std::vector<double> compliances;  // about the largest singular values of S⁻¹
  // Unit vectors, with S⁻¹·load = compliance·softest.
  Vector<E> softest, load;
  double compliance = 0;
  struct Next {
    Vector<E> load, motion;
    double compliance;
  };
  std::vector<Next> next;    // the same of a few more, roughly
  bool stand_apart = false;  // some are far softer than all others, as chance would not make them
  bool include_translation = false;
};

// By inverse iteration on a block, in three solves. Rough factors may know nothing of a compliance that
// refinement has shown.
template <Entry E>
SoftMotions<E> soft_motions(const RemoteSystem<E>& system, double least_compliance);

}  // namespace farsolve::numeric
