#pragma once

#include <span>
#include <vector>

#include "numeric/system/remote_system.hpp"

namespace farsolve::numeric {

template <Entry E>
using Vector = std::vector<E>;

// One right-hand side in scaled form, S·y = c, where c = R·b / unit and x = C·y·unit.
// The unit is a power of two that keeps c near 1, whatever the magnitudes of A and b.
template <Entry E>
struct Trial {
  Vector<E> c;
  Wide unit = 1;
  Vector<E> y;
};

// How far a trial is from solving the stored system. A NaN anywhere makes all of these infinite.
// For complex entries, |·| is the modulus.
struct Errors {
  // ‖b − Ax‖∞ / (‖A‖∞‖x‖∞ + ‖b‖∞)
  double normwise = kInfinity;
  // max |b − Ax|ᵢ / (|A||x| + |b|)ᵢ, where 0/0 is 0
  double unguarded = kInfinity;
  // The same, with a guard for rows that hold nothing but rounding noise.
  double guarded = kInfinity;
  // The first of those two that passes the gate.
  double componentwise = kInfinity;
  // ‖c − Sy‖₁ / (‖S‖₁‖y‖₁ + ‖c‖₁)
  double scaled_normwise = kInfinity;
  // ‖c − Sy‖₂
  double residual = kInfinity;
  // ‖c − Sy‖ / ‖c‖ in the ∞-norm or the 2-norm, whichever is worse, with what rounding may add to it.
  double relative_residual = kInfinity;
  // That, or the same in the unmended scales of the rows if it is more.
  double promised_residual = kInfinity;
  // ‖y‖∞, which is the error of y if c = 0
  double size = kInfinity;
  // ‖c − Sy‖₂ / ‖y‖₂. If c = 0, the least singular value of S is at most this.
  double stiffness = kInfinity;
  // ‖c − Sy‖∞ and ‖|S||y| + |c|‖∞
  double largest_residual = kInfinity;
  double largest_terms = kInfinity;
  bool has_vanishing_rows = false;  // whose terms are all rounding noise beside y
};

template <Entry E>
struct Measurement {
  Vector<E> residual;             // c − S·y
  std::vector<float> row_errors;  // the residual of each, over its terms
  bool needs_zeros = false;       // in some row whose c is zero, the terms do not cancel at all
  Errors errors;
  std::vector<double> terms = {};  // |S||y|
};

// Measures trials against the stored input, without the factors. Nor does it believe the survey that found
// the scales: its first exact pass also measures ‖A‖∞, and the size of each row of S.
template <Entry E>
class Gate {
 public:
  explicit Gate(const RemoteSystem<E>& system);

  // A complex right-hand side's normwise error can be √2 times the larger of its two parts'.
  double bound() const { return 100 * double(n_) * kEpsilon / std::sqrt(system_.columns_per_rhs); }
  bool backward_stable(const Errors& errors) const {
    return errors.normwise <= bound() && errors.componentwise <= bound();
  }
  // A huge x has a tiny backward error however large its residual is. The promise is 1%, and scaling by
  // powers of two may hide a factor of two. Complex numbers, which count by their parts, hide √2 more.
  double most_residual() const { return 0.005 / std::sqrt(system_.columns_per_rhs * kRealsIn<E>); }
  bool passes(const Errors& errors) const {
    return backward_stable(errors) && errors.promised_residual <= most_residual();
  }

  // With y = 0. `b` must be finite and not all zero.
  Trial<E> scale(std::span<const E> b) const;
  // Writes x, and makes y correspond to it. Returns false if that changed y: x overflowed or underflowed.
  bool unscale(Trial<E>& trial, std::span<E> x) const;

  // One pass over the input for all the trials. Where C·y spans more than FP64's range, y is rounded first.
  std::vector<Measurement<E>> measure(std::span<Trial<E>* const> trials,
                                      Summation summation = Summation::working) const;

 private:
  Wide fit_into_range(Trial<E>& trial, std::span<E> x) const;
  void take_sizes(const Products<E>& products, Index column, std::optional<Wide> unit_of_scales) const;
  bool round_through(Vector<E>& y, Wide unit, std::span<E> x) const;
  // Nothing, if the range of Real is too small.
  template <class Real>
  std::optional<Measurement<E>> compare(const Trial<E>& trial, const Products<E>& products, Index column,
                                        Real unit) const;

  const RemoteSystem<E>& system_;
  Index n_;
  const std::vector<int>&rows_ = system_.scaling.row_exponents, &cols_ = system_.scaling.col_exponents;
  const std::vector<int>& unmended_rows_ = system_.scaling.unmended_row_exponents;
  bool has_modest_scales_;
  // From the first exact pass. Until then the survey's word serves, for near passes, which accept no x.
  mutable std::vector<double> row_sums_;  // R·|A|·1
  mutable std::vector<float> row_sizes_;  // 1, or less if the row of S is far smaller than it should be
  mutable Wide norm_ = system_.scaling.norm_inf * wide_power_of_two(system_.scaling.norm_inf_exponent);
};

}  // namespace farsolve::numeric
