#pragma once

#include <deque>

#include "numeric/gate/gate.hpp"
#include "numeric/refinement/corrector.hpp"

namespace farsolve::numeric {

struct Goal {
  double Errors::*measure;
  double target;                // stop here
  double tolerable;             // stop here unless the last step gained
  double hopeless = kInfinity;  // stop above this
  // For c = 0, where a y that does not vanish nears a null vector:
  double null_stiffness = -1;  // stop here
  double soft_stiffness = -1;  // stop here unless the last step gained
};

// As small as sound FP64 factors get it. Lesser ones must reach the tolerable error, or make way.
inline constexpr Goal kLoadGoal{&Errors::unguarded, 3 * kEpsilon, 8 * kEpsilon};

// With parts between −1 and 1.
template <Entry E>
Vector<E> random_vector(Index n, std::uint64_t seed);

struct RefinementStep {
  Errors errors;
  double correction;  // ‖δy‖₁
  double size;        // ‖y‖₁ afterwards
};

// What refinement works with.
template <Entry E>
struct Tools {
  const RemoteSystem<E>& system;
  const Gate<E>& gate;
  Corrector<E>& corrector;
};

// Iterative refinement of one right-hand side: y ← y + M⁻¹·(c − S·y), where M is what the factors
// multiply out to, or the fine copy. With low-precision factors, each step starts from the combination of
// earlier ones with the least residual. That is GCR, the equal of GMRES and of Anderson mixing. It costs no
// further solve or product, and every step measures the true residual of an iterate, so none is spent on
// checking.
//
// Where the system has near products, they measure every step that is not likely to be the last. A right-hand
// side that stops on such a step is measured once more, exactly, and goes on if that shows it worse.
template <Entry E>
class Refinement {
 public:
  // The trial's y must be zero, unless its c is.
  Refinement(Trial<E> trial, Goal goal);
  // In place of zero, before the first step, which then only measures it.
  void start_from(std::span<const E> y);
  void set_goal(Goal goal) { goal_ = goal; }
  // Leaves the residual's part along the dominant directions of these columns uncorrected.
  void deflate(View<const E> columns);

  // The iterate that measured best, once it has stopped.
  Trial<E>& trial() { return trial_; }
  bool is_measured_exactly() const { return !steps_.empty() && !best_is_near_; }
  const RefinementStep& best() const { return steps_.at(best_); }
  std::span<const float> terms() const { return best_terms_; }  // |S||y|, of a right-hand side
  const std::vector<RefinementStep>& steps() const { return steps_; }
  bool tolerable() const { return !steps_.empty() && best().errors.*goal_.measure <= goal_.tolerable; }
  bool acceptable(const Gate<E>& gate) const { return !steps_.empty() && is_acceptable(best().errors, gate); }

  // Takes all of them as far as they will go, with one solve and one product a step between them.
  // Low-precision factors are of no use if one falls short, so then all stop. While one with c = 0 goes
  // on, it alone is given up for being slow: it can show why, and its passes are paid for anyway.
  // After `most_steps`, another call carries on, and its batch may have grown.
  static void refine(const Tools<E>& tools, std::span<Refinement> batch, Index most_steps = kAll);

 private:
  // S·dy = image, and the images are orthonormal.
  struct Direction {
    Vector<E> dy, image;
  };

  static void step(const Tools<E>& tools, std::span<Refinement> batch, std::span<Refinement* const> active);
  static std::vector<Refinement*> still_active(const Tools<E>& tools, std::span<Refinement> batch);

  static std::vector<Measurement<E>> measure(const Tools<E>& tools, std::span<Refinement> batch,
                                             std::vector<Trial<E>*> trials, Summation summation);
  static bool is_time_for_exact_pass(std::span<Refinement* const> active);

  bool awaits_exact_pass() const { return stopped_ && is_rhs() && best_is_near_; }
  bool was_misled(const Errors& exactly) const;
  void begin_again(Measurement<E> measurement, const Tools<E>& tools);
  void confirm(Measurement<E> measurement, const Tools<E>& tools);
  bool is_rhs() const { return goal_.measure == &Errors::unguarded; }
  bool is_homogeneous() const { return goal_.measure == &Errors::size; }
  bool is_acceptable(const Errors& errors, const Gate<E>& gate) const;
  void write_residual(E* out);
  typename Corrector<E>::IsEnough demand(double accuracy) const;
  double slight_correction() const;
  double foreseen_error(double accuracy) const;
  void correct(const E* correction);
  void correct_finely(const E* correction, bool narrows);
  void round_to_zeros();
  void drop_cancelled_entries();
  void note_terms(const Measurement<E>& measurement);
  bool has_arrived(const Gate<E>& gate) const;
  bool go_on_without_zeros(const Gate<E>& gate);
  bool go_on_without_directions();
  void record(const Measurement<E>& measurement, const Tools<E>& tools, Summation summation);
  void accelerate(Measurement<E> measurement, Index depth);
  bool about_to_arrive() const;
  void set_noise_aside(const std::vector<float>& row_errors);
  void settle_on_best();
  bool finished(Index patience) const;
  bool gaining(double Errors::*measure, Index span) const;

  Trial<E> trial_;
  Goal goal_;
  Vector<E> residual_;  // of trial_.y, before the next correction
  Vector<E> noise_;     // a further part of that residual, which is not worth correcting; or empty
  double residual_unit_ = 1;
  std::vector<float> row_targets_;  // for the next residual, from the last one's terms; or empty
  bool has_faint_rows_ = false;     // whose terms are far smaller than the others'
  Vector<E> correction_;
  std::deque<Direction> directions_;
  std::vector<Vector<E>> deflated_;  // orthonormal
  std::vector<RefinementStep> steps_;
  std::size_t best_ = 0;
  bool best_is_near_ = false;
  Vector<E> best_y_;
  std::vector<float> best_terms_;
  Index plain_from_ = 0;  // the first step after directions were given up, if they were
  bool needs_zeros_ = false;
  bool gave_up_zeros_ = false;
  bool stopped_ = false;
};

}  // namespace farsolve::numeric
