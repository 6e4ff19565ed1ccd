#include "numeric/refinement/refinement.hpp"

#include <functional>
#include <numeric>
#include <random>
#include <utility>

#include "core/probe.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kMaxSteps = 40;
constexpr Index kPatienceForZeros = 4;
// Above this, a further step may decide whether the gate is passed, however small the backward error is.
constexpr double kAmpleResidual = 1e-3;

// With a fine copy, the first correction stops at about half of FP64's digits, so that a second is enough.
// That goes on until each row's residual is this part of its terms.
constexpr double kFirstResidual = 5e-9, kRowTarget = kEpsilon;
// None goes further than this part of the copy's stated accuracy, which is that of its worst strip.
constexpr double kBeyondCopy = 0.03;
// A second correction that would fall short is checked on its way, late enough to leave this error. Its soft
// motions lag far behind its residual, and a miss costs a pass, so the margin is wide (journal/4361).
constexpr double kErrorAfterCheck = kEpsilon / 16384, kEarliestCheck = 1e-4, kLatestCheck = 1e-7;
// Of ‖y‖∞. A row with smaller terms than this is faint: noise in y is much to it.
constexpr double kFaintRow = 1e-3;
// Of a correction's largest entry.
constexpr double kNoiseInCorrection = 1e-4;
constexpr double kZerosAreRight = 1e-11;
// Of an exact pass, over a near one with the same iterate.
constexpr double kMostSurprise = 1.1;
// With exact passes alone, most right-hand sides end under this. One that near passes leave above it goes on.
// It is the worst row's rounding, which grows with the number of rows and of their terms (journal/4885).
double usual_error(std::size_t n) { return (n <= 100'000 ? 4 : 6) * kEpsilon; }

bool has_few_digits(double accuracy_of_copy) { return kBeyondCopy * accuracy_of_copy > kFirstResidual; }

// The steps over which progress is judged. GCR stands still while it finds the few directions in which
// the factors are far off, and the larger n is, the more steps a new factorisation is worth.
template <Entry E>
Index patience_for(const RemoteSystem<E>& system) {
  return system.low_precision() ? std::clamp<Index>(system.n() / 6000, 4, system.rough ? 6 : 12) : 1;
}

// aᴴ·b
template <Entry E>
E dot(const Vector<E>& a, const Vector<E>& b) {
  return std::transform_reduce(a.begin(), a.end(), b.begin(), E(0), std::plus(),
                               [](E u, E v) { return conjugate(u) * v; });
}

template <Entry E>
double norm1(const Vector<E>& a) {
  return std::transform_reduce(a.begin(), a.end(), 0.0, std::plus(), [](E v) { return modulus(v); });
}

template <Entry E>
double largest(std::span<const E> a) {
  return max_abs<E>({a.data(), std::ssize(a), 1, std::ssize(a)});
}

template <Entry E>
void add_multiple(Vector<E>& y, std::type_identity_t<E> factor, const Vector<E>& x) {
  for (std::size_t i = 0; i < x.size(); ++i) y[i] += factor * x[i];
}

}  // namespace

template <Entry E>
Vector<E> random_vector(Index n, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Vector<E> result(n);
  for (double& entry : as_reals(std::span(result))) entry = double(std::int64_t(random())) * 0x1p-63;
  return result;
}

template <Entry E>
Refinement<E>::Refinement(Trial<E> trial, Goal goal)
    : trial_(std::move(trial)), goal_(goal), residual_(trial_.c) {}

template <Entry E>
void Refinement<E>::start_from(std::span<const E> y) {
  trial_.y.assign(y.begin(), y.end());
  std::ranges::fill(residual_, E(0));
}

template <Entry E>
void Refinement<E>::deflate(View<const E> columns) {
  for (Index k = 0; k < columns.cols; ++k) {
    Vector<E> column(columns.column(k), columns.column(k) + columns.rows);
    const double whole = std::real(dot(column, column));
    for (const Vector<E>& unit : deflated_) add_multiple(column, -dot(unit, column), unit);
    const double fresh = std::real(dot(column, column));
    if (!(fresh > 1e-8 * whole)) continue;
    for (E& entry : column) entry /= std::sqrt(fresh);
    deflated_.push_back(std::move(column));
  }
}

template <Entry E>
void Refinement<E>::refine(const Tools<E>& tools, std::span<Refinement> batch, Index most_steps) {
  for (Index steps = 0; steps < most_steps; ++steps) {
    const std::vector<Refinement*> active = still_active(tools, batch);
    if (active.empty() && std::ranges::none_of(batch, &Refinement::awaits_exact_pass)) return;
    active.empty() ? void(measure(tools, batch, {}, Summation::working)) : step(tools, batch, active);
  }
}

// An exact pass also takes all that wait for one.
template <Entry E>
std::vector<Measurement<E>> Refinement<E>::measure(const Tools<E>& tools, std::span<Refinement> batch,
                                                   std::vector<Trial<E>*> trials, Summation summation) {
  const std::size_t asked = trials.size();
  std::vector<Refinement*> waiting;
  for (Refinement& each : batch) {
    if (summation == Summation::working && each.awaits_exact_pass())
      waiting.push_back(&each), trials.push_back(&each.trial_);
  }
  std::vector<Measurement<E>> measurements = tools.gate.measure(trials, summation);
  if (waiting.empty()) return measurements;
  tools.system.compute([&] {
    for (std::size_t k = 0; k < waiting.size(); ++k)
      waiting[k]->confirm(std::move(measurements[asked + k]), tools);
  });
  measurements.resize(asked);
  return measurements;
}

// Once one right-hand side has gone on after an exact pass, or all are about to end: if this step gains as
// much as the last.
template <Entry E>
bool Refinement<E>::is_time_for_exact_pass(std::span<Refinement* const> active) {
  bool any = false, all = true;
  for (const Refinement* one : active) {
    if (!one->is_rhs()) continue;
    const std::vector<RefinementStep>& steps = one->steps_;
    if (!steps.empty() && !one->best_is_near_) return true;
    const double last = steps.empty() ? 1 : steps.back().errors.unguarded,
                 before = steps.size() < 2 ? 1 : steps.end()[-2].errors.unguarded;
    any = true, all &= last * last <= one->goal_.tolerable * before;
  }
  return any && all;
}

// If its first exact step, which was to be the last, has gained next to nothing, or has just fallen short.
template <Entry E>
bool Refinement<E>::was_misled(const Errors& exactly) const {
  const double error = exactly.unguarded;
  return is_rhs() && best_is_near_ && !(error <= usual_error(trial_.c.size())) &&
         (error <= goal_.tolerable || !(error <= best().errors.unguarded / 2));
}

template <Entry E>
void Refinement<E>::confirm(Measurement<E> measurement, const Tools<E>& tools) {
  const Errors &exactly = measurement.errors, &nearly = best().errors;
  const bool is_as_good =
      is_acceptable(exactly, tools.gate)
          ? exactly.unguarded <= std::max(usual_error(trial_.c.size()), nearly.unguarded * kMostSurprise)
          : !is_acceptable(nearly, tools.gate) &&
                std::abs(std::log(exactly.residual / nearly.residual)) <= std::log(kMostSurprise);
  if (is_as_good) {
    steps_[best_].errors = exactly, best_is_near_ = false;
    best_terms_.assign(measurement.terms.begin(), measurement.terms.end());
  } else {
    begin_again(std::move(measurement), tools);
  }
}

// What near products have taught it is void if they have misled it.
template <Entry E>
void Refinement<E>::begin_again(Measurement<E> measurement, const Tools<E>& tools) {
  probe("numeric.went_on_after_near_products");
  *this = Refinement(std::move(trial_), goal_);
  correction_.resize(residual_.size());
  record(measurement, tools, Summation::working);
  if (tools.system.fine) note_terms(measurement);
  accelerate(std::move(measurement), 0);
}

template <Entry E>
auto Refinement<E>::still_active(const Tools<E>& tools, std::span<Refinement> batch)
    -> std::vector<Refinement*> {
  const auto fell_short = [&](const Refinement& each) {
    return each.stopped_ && !each.acceptable(tools.gate);
  };
  const bool doomed = tools.system.low_precision() && std::ranges::any_of(batch, fell_short);
  std::vector<Refinement*> active;
  for (Refinement& each : batch) {
    if (doomed && !each.stopped_) each.settle_on_best();
    if (!each.stopped_) active.push_back(&each);
  }
  return active;
}

template <Entry E>
void Refinement<E>::step(const Tools<E>& tools, std::span<Refinement> batch,
                         std::span<Refinement* const> active) {
  const auto& [system, gate, corrector] = tools;
  const Matrix<E> residuals(system.n(), std::ssize(active));
  double foreseen = 0;
  std::vector<typename Corrector<E>::Request> requests;
  system.compute([&] {
    for (Index k = 0; k < residuals.cols; ++k) {
      active[k]->write_residual(residuals.column(k));
      requests.push_back({active[k] - batch.data(), std::bind_front(&Refinement::demand, active[k]),
                          active[k]->slight_correction()});
      foreseen = std::max(foreseen, active[k]->foreseen_error(corrector.accuracy()));
    }
  });
  std::optional<double> check_at;
  if (foreseen > kLoadGoal.tolerable && !system.ties)
    check_at = std::clamp(kErrorAfterCheck / foreseen, kLatestCheck, kEarliestCheck);
  const Matrix<E> corrections = corrector.correct(residuals, requests, check_at);  // δy = M⁻¹·r
  const bool fine = corrector.was_fine();
  std::vector<Trial<E>*> trials;
  system.compute([&] {
    const bool narrows = !system.ties && std::ranges::all_of(active, &Refinement::is_rhs) &&
                         (std::ssize(active) > kFewColumns || has_few_digits(corrector.accuracy()));
    for (Index k = 0; k < residuals.cols; ++k) {
      const E* const correction = corrections.column(k);
      fine ? active[k]->correct_finely(correction, narrows) : active[k]->correct(correction);  // y += δy
      trials.push_back(&active[k]->trial_);
    }
  });
  const bool is_last =
      (fine && check_at && foreseen * *check_at <= kLoadGoal.tolerable) || is_time_for_exact_pass(active);
  const Summation summation = system.has_near_products && !is_last ? Summation::near : Summation::working;
  std::vector<Measurement<E>> measurements = measure(tools, batch, trials, summation);  // r = c − S·y
  system.compute([&] {
    const Index depth =
        system.low_precision() ? corrector.spare_bytes() / (2 * residuals.buffer().size()) : 0;
    const bool paced = std::ranges::any_of(active, &Refinement::is_homogeneous);
    for (Index k = 0; k < residuals.cols; ++k) {
      Refinement& one = *active[k];
      if (summation == Summation::working && one.was_misled(measurements[k].errors)) {
        one.begin_again(std::move(measurements[k]), tools);
        continue;
      }
      one.record(measurements[k], tools, summation);
      const Index patience = paced && !one.is_homogeneous() ? kMaxSteps : patience_for(system);
      // Where the condition is huge, rounding leaves a side column more residual than its goal allows.
      const bool is_at_floor = system.is_tight() && !one.is_rhs() && !one.is_homogeneous() &&
                               one.best().errors.unguarded <= kLoadGoal.tolerable;
      if (fine && (one.has_arrived(gate) || is_at_floor)) {
        one.settle_on_best();
      } else if (!one.finished(patience) || (!system.low_precision() && one.go_on_without_zeros(gate))) {
        if (system.fine) one.note_terms(measurements[k]);
        // Earlier steps help only where the copy does not, and would bring back the noise that they had.
        const bool mixes =
            !fine || !(measurements[k].errors.scaled_normwise <= kLoadGoal.tolerable) || !one.is_rhs();
        one.accelerate(std::move(measurements[k]), mixes ? depth : 0);
      } else if (depth == 0 || !one.go_on_without_directions()) {
        one.settle_on_best();
      }
    }
  });
}

// If most of x is zero, the rounding of the large rows spills into the small ones. The gate decides then.
template <Entry E>
bool Refinement<E>::is_acceptable(const Errors& errors, const Gate<E>& gate) const {
  return errors.*goal_.measure <= goal_.tolerable ||
         (is_rhs() && errors.has_vanishing_rows && errors.scaled_normwise <= goal_.target &&
          gate.backward_stable(errors));
}

// When the iteration on the fine copy may stop. It works in the residual's unit.
template <Entry E>
typename Corrector<E>::IsEnough Refinement<E>::demand(double accuracy) const {
  using Column = std::span<const E>;
  const double unit = residual_unit_;
  if (is_homogeneous()) {
    // The error is in plain sight. Once it stops falling, it is one that the copy cannot see.
    return [=, this, before = kInfinity](Column left, Column correction) mutable {
      double size = 0;
      for (std::size_t j = 0; j < left.size(); ++j)
        size = worst(size, modulus(trial_.y[j] + unit * correction[j]));
      const bool gains = size < std::exchange(before, size) / 2;
      return size <= goal_.target || (!gains && largest(left) <= accuracy);
    };
  }
  if (!is_rhs()) {
    const double share = goal_.target / 2 / unit, most = share * largest<E>(trial_.c),
                 most_norm = share * norm2<E>(trial_.c);
    return [=](Column left, Column) {
      const double worst_row = largest(left);
      return (worst_row <= most && norm2(left) <= most_norm) || worst_row <= kBeyondCopy * accuracy;
    };
  }
  if (row_targets_.empty())
    return [=](Column left, Column) {
      return largest(left) <= std::max(kFirstResidual, kBeyondCopy * accuracy);
    };
  // The first pass has shown how good the copy is.
  return [=, this, least = std::min(kBeyondCopy * accuracy, steps_[0].errors.scaled_normwise)](Column left,
                                                                                               Column) {
    for (std::size_t i = 0; i < left.size(); ++i) {
      if (modulus(left[i]) > std::max(least, row_targets_[i] / unit)) return false;
    }
    return true;
  };
}

// In the residual's unit. The verdict's columns need only a few digits.
template <Entry E>
double Refinement<E>::slight_correction() const {
  return is_rhs() ? largest<E>(trial_.y) / kCoarseness / residual_unit_ : kInfinity;
}

// After a second correction with a copy of few digits, which gains about as much as the first.
template <Entry E>
double Refinement<E>::foreseen_error(double accuracy) const {
  if (!is_rhs() || steps_.size() != 1 || !has_few_digits(accuracy)) return 0;
  const double first = steps_[0].errors.guarded;
  return first * std::min(first, kBeyondCopy * accuracy);
}

template <Entry E>
void Refinement<E>::note_terms(const Measurement<E>& measurement) {
  if (!is_rhs()) return;
  row_targets_.resize(measurement.terms.size());
  double least = kInfinity;
  for (std::size_t i = 0; i < row_targets_.size(); ++i) {
    const double size = measurement.terms[i] + modulus(trial_.c[i]);
    row_targets_[i] = float(kRowTarget * size);
    least = std::min(least, size);
  }
  has_faint_rows_ = least < kFaintRow * measurement.errors.size;
}

// A further pass could only trade one rounding noise for another. Faint rows get their digits after the
// others have all theirs, and may need a step to begin.
template <Entry E>
bool Refinement<E>::has_arrived(const Gate<E>& gate) const {
  const Errors& errors = best().errors;
  if (!is_rhs() || !acceptable(gate) || !(errors.relative_residual <= kAmpleResidual)) return false;
  const Index span = errors.unguarded <= gate.bound() ? 1 : kPatienceForZeros;
  const auto first =
      std::ranges::find_if(steps_, [&](auto& step) { return is_acceptable(step.errors, gate); });
  return tolerable() || (steps_.end() - first > span && !gaining(goal_.measure, span));
}

// Until a pass has seen it, y has hardly more digits than FP32 holds. If it `narrows` to those, the pass
// moves half the bytes.
template <Entry E>
void Refinement<E>::correct_finely(const E* correction, bool narrows) {
  const bool is_first = steps_.empty() && largest<E>(trial_.y) == 0;
  correction_.assign(correction, correction + residual_.size());
  for (E& entry : correction_) entry *= residual_unit_;
  if (narrows && is_first && largest<E>(correction_) < std::numeric_limits<float>::max()) {
    for (double& number : as_reals(std::span(correction_))) number = float(number);
  }
  if (has_faint_rows_) drop_cancelled_entries();
  add_multiple(trial_.y, 1, correction_);
}

// Where x is zero, one correction leaves noise, which is all that a faint row then sees. The next cancels it,
// but for its own noise. So an entry that is nearly cancelled becomes zero. Unless some row lacks its first
// digits, only a correction that is well above that noise restores one.
template <Entry E>
void Refinement<E>::drop_cancelled_entries() {
  const bool keeps_zeros = steps_.back().errors.unguarded < kFaintRow;
  // While every row has most of its digits and gains more, the zeros are right, whatever rounding suggests.
  const bool are_right = steps_.back().errors.unguarded <= kZerosAreRight && gaining(goal_.measure, 1);
  const double noise = std::max(kNoiseInCorrection * largest<E>(correction_),
                                are_right ? kZerosAreRight * largest<E>(trial_.y) : 0);
  for (std::size_t j = 0; j < correction_.size(); ++j) {
    const double left = modulus(trial_.y[j] + correction_[j]), before = modulus(trial_.y[j]);
    if (left < noise && (before == 0 ? keeps_zeros : left < before / 4)) correction_[j] = -trial_.y[j];
  }
}

// Scaled to about 1, since residuals soon fall out of FP32's range.
template <Entry E>
void Refinement<E>::write_residual(E* out) {
  const Index n = std::ssize(residual_);
  residual_unit_ = power_of_two(std::clamp(std::ilogb(largest<E>(residual_)), -1022, 1022));
  for (Index i = 0; i < n; ++i) out[i] = residual_[i] / residual_unit_;
}

template <Entry E>
void Refinement<E>::correct(const E* correction) {
  correction_.assign(correction, correction + residual_.size());
  for (E& entry : correction_) entry *= residual_unit_;
  if (needs_zeros_ && !gave_up_zeros_ && !noise_.empty()) round_to_zeros();
  add_multiple(trial_.y, 1, correction_);
}

// An equation such as yᵢ = 0 has no digit right until yᵢ is exactly zero. So what would be left of an
// entry is dropped if it is within the correction's own error. If it was needed, the next step restores it.
// An entry that the correction hardly changes has digits of its own, however small it is, and stays.
// Once such an equation has shown, this goes on, or the next correction would undo it.
template <Entry E>
void Refinement<E>::round_to_zeros() {
  const double error = largest<E>(correction_) / 100;
  for (std::size_t j = 0; j < correction_.size(); ++j) {
    const double left = modulus(trial_.y[j] + correction_[j]);
    if (left < error && left < 100 * modulus(correction_[j])) correction_[j] = -trial_.y[j];
  }
}

// What was dropped may have been true: the tail of a solution that fades, which other rows still feel. Then
// each correction restores it, and is rounded again. So before the gate refuses y, it is refined without
// rounding, for as long as that gains. Returns whether to take another such step.
template <Entry E>
bool Refinement<E>::go_on_without_zeros(const Gate<E>& gate) {
  if (!is_rhs() || !needs_zeros_ || gate.backward_stable(best().errors)) return false;
  if (std::ssize(steps_) == kMaxSteps || steps_.back().errors.residual == kInfinity) return false;
  return !std::exchange(gave_up_zeros_, true) || gaining(&Errors::componentwise, 1);
}

// A direction's image is a difference of residuals, so it is exact only to the rounding of the large rows.
// Once nothing but small rows are wrong, combining directions can feed that noise back, more at every step.
// So before such a right-hand side is given up, it takes plain steps from its best iterate. Returns whether
// it does.
template <Entry E>
bool Refinement<E>::go_on_without_directions() {
  if (!is_rhs() || tolerable() || plain_from_ > 0 || std::ssize(steps_) == kMaxSteps) return false;
  if (!(best().errors.scaled_normwise <= goal_.tolerable)) return false;
  probe("numeric.refined_without_directions");
  plain_from_ = std::ssize(steps_);
  directions_.clear();
  start_from(best_y_);
  return true;
}

template <Entry E>
void Refinement<E>::record(const Measurement<E>& measurement, const Tools<E>& tools, Summation summation) {
  const Gate<E>& gate = tools.gate;
  // Among iterates that need the gate's guard, the guarded error decides. Among those that do not
  // vanish although c does, the nearest to a null vector is best.
  const auto rank = [&](const Errors& errors) {
    if (is_rhs() && errors.unguarded > gate.bound()) return std::pair(kInfinity, errors.componentwise);
    if (is_homogeneous() && errors.size > goal_.tolerable) return std::pair(kInfinity, errors.stiffness);
    return std::pair(errors.*goal_.measure, 0.0);
  };
  // Low-precision factors are given up unless it is acceptable.
  const auto order = [&](const Errors& errors) {
    return std::pair(tools.system.low_precision() && !is_acceptable(errors, gate), rank(errors));
  };
  steps_.push_back({measurement.errors, norm1(correction_), norm1(trial_.y)});
  const bool is_near = summation == Summation::near, is_first_exact = is_rhs() && best_is_near_ && !is_near;
  if (steps_.size() == 1 || is_first_exact || order(measurement.errors) < order(best().errors)) {
    best_ = steps_.size() - 1, best_is_near_ = is_near;
    best_y_ = trial_.y;
    if (is_rhs()) best_terms_.assign(measurement.terms.begin(), measurement.terms.end());
  }
}

template <Entry E>
void Refinement<E>::accelerate(Measurement<E> measurement, Index depth) {
  Direction latest{std::move(correction_), std::move(residual_)};
  residual_ = std::move(measurement.residual);
  for (const Vector<E>& unit : deflated_) add_multiple(residual_, -dot(unit, residual_), unit);
  const bool minds_noise = !noise_.empty() || plain_from_ > 0 || !about_to_arrive();
  add_multiple(latest.image, 1, std::exchange(noise_, {}));
  add_multiple(latest.image, -1, residual_);  // S·δy = r before − r after
  needs_zeros_ |= measurement.needs_zeros;
  if (is_rhs() && !tolerable() && minds_noise) set_noise_aside(measurement.row_errors);
  if (depth == 0 || steps_.size() == 1 || plain_from_ > 0) return;

  const double whole = std::real(dot(latest.image, latest.image));
  while (std::ssize(directions_) >= depth) directions_.pop_front();
  for (const Direction& earlier : directions_) {
    const E overlap = dot(earlier.image, latest.image);
    add_multiple(latest.image, -overlap, earlier.image);
    add_multiple(latest.dy, -overlap, earlier.dy);
  }
  // If next to nothing of it is new, that remainder is rounding noise.
  if (const double fresh = std::real(dot(latest.image, latest.image)); fresh > 1e-12 * whole) {
    const double factor = 1 / std::sqrt(fresh);
    for (E& entry : latest.image) entry *= factor;
    for (E& entry : latest.dy) entry *= factor;
    directions_.push_back(std::move(latest));
  }
  for (const Direction& direction : directions_) {
    const E share = dot(direction.image, residual_);
    add_multiple(residual_, -share, direction.image);
    add_multiple(trial_.y, share, direction.dy);
  }
}

// Whether a step that gains as much as the last one would reach the target.
template <Entry E>
bool Refinement<E>::about_to_arrive() const {
  if (steps_.size() < 2) return false;
  const double last = steps_.back().errors.*goal_.measure, before = steps_.end()[-2].errors.*goal_.measure;
  return last * last <= goal_.target * before;
}

// Correcting the rounding noise of large rows would spill the factors' errors into small ones for ever,
// such as a row that a penalty of 1e20 holds near zero. But rows that are left alone may end just above the
// target, which costs a pass: so it does not begin with what looks like the last step.
template <Entry E>
void Refinement<E>::set_noise_aside(const std::vector<float>& row_errors) {
  // Among many rows, the noise of some is over the target at every step. If that stalls, they are left too.
  // So they are beside faint rows, once the others are good enough.
  const Errors& errors = steps_.back().errors;
  const bool stalls =
      plain_from_ > 0 || (has_faint_rows_ ? errors.scaled_normwise <= goal_.target
                                          : errors.has_vanishing_rows && !gaining(goal_.measure, 1));
  const double noise_level = stalls ? goal_.tolerable : goal_.target;
  const auto worst_row = std::ranges::max_element(residual_, {}, [](E entry) { return modulus(entry); });
  if (!(row_errors[worst_row - residual_.begin()] <= noise_level)) return;
  noise_.resize(residual_.size());
  for (std::size_t i = 0; i < noise_.size(); ++i) {
    if (row_errors[i] <= noise_level) std::swap(noise_[i], residual_[i]);
  }
}

template <Entry E>
void Refinement<E>::settle_on_best() {
  stopped_ = true;
  trial_.y = std::move(best_y_);
  directions_.clear();
}

// Whether the last `span` steps halved the measure once each, on average.
template <Entry E>
bool Refinement<E>::gaining(double Errors::*measure, Index span) const {
  const Index count = std::ssize(steps_);
  if (count - plain_from_ <= span) return true;
  double before = kInfinity, after = kInfinity;
  for (Index k = plain_from_; k < count; ++k) {
    double& least = k < count - span ? before : after;
    least = std::min(least, steps_[k].errors.*measure);
  }
  return after < std::ldexp(before, -int(span));
}

template <Entry E>
bool Refinement<E>::finished(Index patience) const {
  const Errors& errors = best().errors;
  const bool ample = !is_rhs() || errors.relative_residual <= kAmpleResidual;
  if (errors.*goal_.measure <= goal_.target && ample) return true;
  if (errors.stiffness <= goal_.null_stiffness) return true;
  if (errors.stiffness <= goal_.soft_stiffness && !gaining(&Errors::stiffness, 1)) return true;
  if (tolerable() && !gaining(goal_.measure, 1)) return true;
  if (std::ssize(steps_) == kMaxSteps || steps_.back().errors.residual == kInfinity) return true;
  if (steps_.back().errors.*goal_.measure > goal_.hopeless) return true;
  // A row whose terms must vanish shows no gain until they do, and the others have none left to show.
  // Nor do they gain at every step afterwards: one may undo the zeros, or correct the large rows' noise.
  const auto lacked_zeros = [](const RefinementStep& step) { return step.errors.unguarded > 0.1; };
  const bool awaits_zeros = is_rhs() && std::ranges::any_of(steps_, lacked_zeros) &&
                            errors.componentwise > goal_.tolerable &&
                            errors.scaled_normwise <= goal_.tolerable;
  if (awaits_zeros) patience = std::max(patience, kPatienceForZeros);
  return !gaining(goal_.measure, patience) && !gaining(&Errors::residual, patience);
}

#define INSTANTIATE(E)          \
  template class Refinement<E>; \
  template Vector<E> random_vector<E>(Index, std::uint64_t);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
