#pragma once

#include <span>
#include <vector>

#include "numeric/answer.hpp"

namespace farsolve::numeric {

using Vector = std::vector<double>;

// One right-hand side in scaled form, S·y = c, where c = R·b / unit and x = C·y·unit.
// The unit is a power of two that keeps c near 1, whatever the magnitudes of A and b.
struct Trial {
  Vector c;
  Wide unit = 1;
  Vector y;
};

// How far a trial is from solving the stored system. A NaN anywhere makes all of these infinite.
struct Errors {
  // ‖b − Ax‖∞ / (‖A‖∞‖x‖∞ + ‖b‖∞)
  double normwise = kInfinity;
  // max |b − Ax|ᵢ / (|A||x| + |b|)ᵢ, where 0/0 is 0
  double unguarded = kInfinity;
  // The same, but if that fails the gate, with a guard for rows that hold nothing but rounding noise.
  double componentwise = kInfinity;
  // ‖c − Sy‖₁ / (‖S‖₁‖y‖₁ + ‖c‖₁)
  double scaled_normwise = kInfinity;
  // ‖c − Sy‖₂
  double residual = kInfinity;
  // Times ‖C·S⁻¹‖∞, it estimates ‖δx‖∞ / ‖x‖∞.
  Wide perturbation = kInfinity;
};

struct Measurement {
  Vector residual;  // c − S·y
  Errors errors;
};

// Measures trials against the stored input, without the factors.
class Gate {
 public:
  explicit Gate(const RemoteSystem& system);

  double bound() const { return 100 * double(n_) * kEpsilon; }
  bool passes(const Errors& errors) const {
    return errors.normwise <= bound() && errors.componentwise <= bound();
  }

  // With y = 0. `b` must be finite and not all zero.
  Trial scale(std::span<const double> b) const;
  // Writes x, and makes y correspond to it. Returns false if that changed y: x overflowed or underflowed.
  bool unscale(Trial& trial, std::span<double> x) const;

  // One pass over the input for all the trials. Where C·y spans more than FP64's range, y is rounded first.
  std::vector<Measurement> measure(std::span<Trial* const> trials) const;

 private:
  Wide fit_into_range(Trial& trial, std::span<double> x) const;
  bool round_through(Vector& y, Wide unit, std::span<double> x) const;
  Measurement compare(const Trial& trial, const double* product, const double* magnitude, Wide unit) const;

  const RemoteSystem& system_;
  Index n_;
  std::vector<Wide> row_scale_, row_unscale_, col_scale_, col_unscale_;
};

}  // namespace farsolve::numeric
