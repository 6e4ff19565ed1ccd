#pragma once

#include "numeric/system/remote_system.hpp"

// Near products come from factors for which only the sender vouches. Whatever they do to an x, the gate sees.
// But the probe and the estimates may rest on them only if an exact pass bears them out. So one random
// vector, the *witness*, rides on the first pass of either kind (Freivalds, IFIP Congress 1977).
namespace farsolve::numeric {

template <Entry E>
class NearPasses {
 public:
  // It makes all passes through `multiply`. The system has no more near products
  // after the first exact pass, unless that has borne them out.
  NearPasses(RemoteSystem<E>& system, Multiply<E> multiply);

  // Before a search for a verdict.
  void call_witness();
  Products<E> multiply(View<const E> x, Summation summation);

  // Whether all that was measured with a matrix of this condition is as if by exact passes.
  bool are_borne_out(double condition) const;
  bool were_relied_on() const { return nearly_.cols > 0; }
  bool await_exact_pass() const { return were_relied_on() && !has_compared_; }
  // All further passes are exact, and nothing rests on the earlier ones.
  void forget() { system_.has_near_products = false, witness_ = nearly_ = {}, discrepancy_ = 0; }

 private:
  void compare(const Products<E>& exactly);

  RemoteSystem<E>& system_;
  const Multiply<E> multiply_;
  Matrix<E> witness_, nearly_;  // and its near product
  bool has_compared_ = false;
  double discrepancy_ = 0;  // over the terms, in the 1-norm
};

}  // namespace farsolve::numeric
