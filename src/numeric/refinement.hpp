#pragma once

#include <deque>

#include "numeric/gate.hpp"

namespace farsolve::numeric {

struct Goal {
  double Errors::*measure;
  double target;                // stop here
  double tolerable;             // stop here unless the last step gained
  double hopeless = kInfinity;  // stop above this
};

struct RefinementStep {
  Errors errors;
  double correction;  // ‖δy‖₁
  double size;        // ‖y‖₁ afterwards
};

// Iterative refinement of one right-hand side: y ← y + F⁻¹·(c − S·y), where F is what the factors
// multiply out to. With low-precision factors, each step starts from the combination of earlier ones
// with the least residual. That is GCR, the equal of GMRES, and costs no further solve or product.
template <Entry E>
class Refinement {
 public:
  Refinement(Trial<E> trial, Goal goal);

  // The iterate that measured best, once refine() has returned.
  Trial<E>& trial() { return trial_; }
  const RefinementStep& best() const { return steps_.at(best_); }
  const std::vector<RefinementStep>& steps() const { return steps_; }
  bool tolerable() const { return best().errors.*goal_.measure <= goal_.tolerable; }

  // Takes all of them as far as they will go, with one solve and one product a step between them.
  // Low-precision factors are of no use if one falls short, so then all stop.
  static void refine(const RemoteSystem<E>& system, const Gate<E>& gate, std::span<Refinement> batch);

 private:
  // S·dy = image, and the images are orthonormal.
  struct Direction {
    Vector<E> dy, image;
  };

  void write_residual(E* out);
  void correct(const E* correction);
  void record(const Measurement<E>& measurement, const Gate<E>& gate);
  void accelerate(Measurement<E> measurement, Index depth);
  void set_noise_aside(const std::vector<bool>& satisfied);
  void settle_on_best();
  bool finished(Index patience) const;
  bool gaining(double Errors::*measure, Index span) const;

  Trial<E> trial_;
  Goal goal_;
  Vector<E> residual_;  // of trial_.y, before the next correction
  Vector<E> noise_;     // a further part of that residual, which is not worth correcting; or empty
  double residual_unit_ = 1;
  Vector<E> correction_;
  std::deque<Direction> directions_;
  std::vector<RefinementStep> steps_;
  std::size_t best_ = 0;
  Vector<E> best_y_;
};

}  // namespace farsolve::numeric
