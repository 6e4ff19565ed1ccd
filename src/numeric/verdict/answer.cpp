// The verdict on a set of factors: is the model held, does each x pass the gate, and is it determined?
#include "numeric/verdict/answer.hpp"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "core/probe.hpp"
#include "numeric/last_digits.hpp"
#include "numeric/refinement/condition.hpp"
#include "numeric/refinement/refinement.hpp"
#include "numeric/verdict/convergence.hpp"
#include "numeric/verdict/digits_needed.hpp"
#include "numeric/verdict/forward_error.hpp"
#include "numeric/verdict/near_passes.hpp"
#include "numeric/verdict/noise_lines.hpp"
#include "numeric/verdict/null_vector.hpp"
#include "numeric/verdict/rough_factors.hpp"
#include "numeric/verdict/rounded_body.hpp"
#include "numeric/verdict/typed_loads.hpp"

namespace farsolve::numeric {
namespace {

// From here on, only FP64 factors can tell the condition, or measure the error of x. Ties, and tight factors,
// put that off until only dense ones can.
constexpr double kDoubtfulCondition = 1e11, kDoubtfulIfTight = 1e14;
// Of ‖y‖ / ‖c‖. Noise in place of a zero can hold a model, and then x is huge although every digit is right.
constexpr double kSuspectSize = 1e11;
constexpr double kTightTies = 1e4;
constexpr std::string_view kAdviceOnUnits =
    "If the unknowns have very different units, state their typical sizes with --scales.";
constexpr std::string_view kAdviceIfExact = "If the entries are exact, set --entry-error 0.";

// If uᵀS = 0 for a unit vector u, no y brings ‖c − Sy‖₂ under |uᵀc|. For the probe's random c, the
// chance that this is under the target is about the target.
constexpr Goal kProbeGoal{&Errors::residual, 1e-7, 1e-7};
// Low-precision factors that are far off in k directions leave a residual of about √k·‖c‖ or more, and GCR
// takes a step for each.
constexpr double kHopelessResidual = 100;

template <Entry E>
double doubtful_condition(const RemoteSystem<E>& system) {
  if (system.is_tight()) return kDoubtfulIfTight;
  return std::min(kDoubtfulCondition * (system.ties && system.fine ? system.ties->magnification : 1),
                  kDoubtfulIfTight);
}

std::string followed_by(std::string text, std::string_view sentence) {
  return sentence.empty() ? text : fmt::format("{} {}", text, sentence);
}

std::string in_words(double change) {
  return change < 10 ? fmt::format("{:.0f}%", 100 * change) : "many times its size";
}

// A right-hand side that has nothing to do with the matrix, so that a singular system cannot satisfy it.
template <Entry E>
Refinement<E> make_probe(const RemoteSystem<E>& system) {
  const Index n = system.n();
  Goal goal = kProbeGoal;
  if (system.low_precision()) goal.hopeless = kHopelessResidual * std::sqrt(n * kRealsIn<E> / 3.0);
  return {{.c = random_vector<E>(n, system.seed), .y = Vector<E>(n)}, goal};
}

template <Entry E>
class Search {
 public:
  // The first pass fills the `look`, and may make the system's entry errors coarser.
  Search(const RemoteSystem<E>& system, const Look<E>& look, NearPasses<E>& near, View<const E> b)
      : system_(system), look_(look), near_(near), gate_(system), b_(b) {}

  Answer<E> run() {
    system_.compute([&] { list_loads(); });
    if (solved()) begin_batch();
    std::optional<Certificate> certificate = system_.certificate;
    if (solved() && system_.await_certificate) {
      Refinement<E>::refine(tools_, batch_);
      certificate = system_.await_certificate();
    }
    if (certificate && !certificate->serves(system_.entry_errors, system_.scaling)) certificate.reset();
    if (certificate) answer_.digit_limits = certificate->digits;
    const bool certified = certificate && system_.low_precision() &&
                           certificate->condition < doubtful_condition(system_) &&
                           !is_within_errors(certificate->condition);
    if (certified) {
      answer_.condition_estimate = certificate->condition;
      inverse_ = {certificate->condition / system_.scaling.norm1,
                  std::exp2(Wide(certificate->log2_inverse_norm))};
    } else if (solved() && system_.await_certificate) {
      begin_batch();
    }
    if (solved() && !(certified && rhs_.empty())) solve_batch(rhs_, !certified);
    answer_.log2_inverse_norm = double(std::log2(inverse_.weighted));
    answer_.judged = system_.entry_errors;
    answer_.scales = fingerprint_of(system_.scaling);
    if (system_.entry_errors.scrutiny == Scrutiny::none) answer_.digit_limits = {kAllDigits, kAllDigits};
    if (solved()) warn_of_few_digits(), warn_of_digits_needed();
    return answer_;
  }

  // After rough factors have found the matrix singular: whether an exact pass shows their null vector for
  // one.
  bool confirm_singular() {
    Trial<E>* const null_vector = &batch_.at(rhs_.size()).trial();
    const double condition = 1 / gate_.measure({&null_vector, 1})[0].errors.scaled_normwise;
    return condition >= kSingularCondition;
  }

  bool has_met_soft_motions() const { return corrector_.has_met_soft_motions(); }

  Matrix<E> iterates() {
    Matrix<E> y;
    system_.compute([&] {
      y = Matrix<E>::zeros(b_.rows, b_.cols);
      for (std::size_t k = 0; k < rhs_.size(); ++k) std::ranges::copy(batch_[k].trial().y, y.column(rhs_[k]));
    });
    return y;
  }

 private:
  bool solved() const { return answer_.verdict == Verdict::solved; }
  std::span<E> x(Index k) const { return std::span(answer_.x.column(k), b_.rows); }

  void refuse(Verdict verdict, std::string reason) {
    answer_.verdict = verdict;
    answer_.reason = std::move(reason);
    answer_.x = {};
  }

  // The columns of b that are not zero; the others' x stays zero.
  void list_loads() {
    answer_.x = Matrix<E>::zeros(b_.rows, b_.cols);
    for (Index k = 0; k < b_.cols; ++k) {
      const double largest = max_abs(as_reals(b_.col_range(k, k + 1)));
      if (largest == kInfinity) {
        return refuse(Verdict::unrepresentable,
                      fmt::format("Right-hand side {} holds a NaN or an infinity. Check the loads.",
                                  system_.rhs_of(k)));
      }
      if (largest > 0) rhs_.push_back(k);
    }
  }

  void begin_batch() {
    system_.compute([&] {
      batch_.clear();
      for (const Index k : rhs_) {
        batch_.emplace_back(gate_.scale(std::span(b_.column(k), b_.rows)), kLoadGoal);
        const View<const E> start = system_.start;
        if (start.cols > 0 && max_abs<E>(start.col_range(k, k + 1)) < kInfinity)
          batch_.back().start_from(std::span(start.column(k), start.rows));
      }
    });
  }

  void solve_batch(std::span<const Index> columns, bool first) {
    std::vector<Refinement<E>>& batch = batch_;
    if (!first) {
      Refinement<E>::refine(tools_, batch);
    } else if (system_.rough) {
      refine_and_judge_by_rough_factors(batch);
    } else {
      refine_and_judge_by_dense_factors(batch);
    }
    for (const Refinement<E>& refinement : batch) {
      answer_.refinement_steps = std::max(answer_.refinement_steps, std::ssize(refinement.steps()) - 1);
    }
    const auto weakest = [&] {
      Refinement<E>& motion = batch.end()[system_.rough ? -2 : -1];
      return Candidate<E>{&motion.trial(), motion.best().errors, 0};
    };
    if (solved() && first && is_within_errors(answer_.condition_estimate)) judge_weakest_motion(weakest());
    std::vector<Candidate<E>> candidates;
    for (std::size_t k = 0; solved() && k < columns.size(); ++k) {
      judge_rhs(columns[k], batch[k]);
      candidates.push_back({&batch[k].trial(), batch[k].best().errors, system_.rhs_of(columns[k])});
    }
    if (solved()) judge_each_by_its_errors(candidates);
    if (solved()) answer_.digits_needed = digits_needed<E>(tools_, inverse_, candidates, batch);
    if (solved() && first && look_.was_made()) judge_rounded_body(weakest());
    if (solved() && system_.entry_errors.scrutiny != Scrutiny::none) judge_faint_lines(first);
    if (solved() && !system_.entry_errors.rhs_is_vouched_for) warn_of_typed_loads(columns, candidates);
    if (solved()) deliver(columns, candidates);
    for (const Candidate<E>& candidate : candidates) {
      if (solved() && candidate.errors.size >= kSuspectSize) warn_of_huge_x(candidate);
    }
  }

  void refine_and_judge_by_rough_factors(std::vector<Refinement<E>>& batch) {
    near_.call_witness();
    const RoughFindings findings = refine_with_rough_factors(tools_, batch);
    inverse_ = findings.inverse, null_vector_ = findings.null_vector;
    const double condition = answer_.condition_estimate = system_.scaling.norm1 * inverse_.scaled;
    if (findings.verdict != Verdict::solved) return refuse(findings.verdict, findings.reason);
    // A correction by rough factors would not measure the error.
    if (condition >= doubtful_condition(system_)) refuse_as_singular(condition_as_evidence(condition));
  }

  void refine_and_judge_by_dense_factors(std::vector<Refinement<E>>& batch) {
    system_.compute([&] { batch.push_back(make_probe(system_)); });
    system_.both([&] { Refinement<E>::refine(tools_, batch); },
                 [&] { inverse_ = estimate_inverse_norms(system_); });
    system_.compute([&] { null_vector_ = describe_null_vector<E>(batch.back().trial().y); });
    judge_matrix(batch.back());
  }

  void judge_matrix(const Refinement<E>& probe_case) {
    const RefinementStep &first = probe_case.steps().front(), &best = probe_case.best();
    const bool converged = probe_case.tolerable();
    // The estimates are of the factors' inverse. Refinement shows how much larger the matrix's is.
    if (converged && best.size > first.size) {
      inverse_.scaled *= best.size / first.size;
      inverse_.weighted *= best.size / first.size;
    }
    const double condition = answer_.condition_estimate = system_.scaling.norm1 * inverse_.scaled;

    // Only factors of a matrix within round-off of S say anything about S. And a random right-hand side
    // is all but sure to feel a huge inverse, so an estimate that it does not bear out is damage.
    const double error = first.errors.scaled_normwise;
    const double roundoff = std::max(system_.factor_roundoff, kEpsilon / 2);
    sound_ = error <= 4 * double(b_.rows + 4) * roundoff && inverse_.scaled <= 1e6 * first.size;
    if (system_.rescaled && !sound_) {
      return refuse(Verdict::inaccurate,
                    "The factors of A do not serve its transpose, whose equations have other scales.");
    }
    if (condition < kSingularCondition) {
      if (converged || (sound_ && !system_.low_precision() && settles(probe_case))) return;
      // Rounding cannot stall refinement unless condition × error is near 1.
      sound_ &= condition * error >= 0.01;
    }
    refuse_matrix(condition, error);
  }

  void refuse_matrix(double condition, double factor_error) {
    if (sound_ || (system_.low_precision() && factor_error == kInfinity)) {
      refuse_as_singular(condition_as_evidence(condition));
    } else if (factor_error == kInfinity) {
      refuse(Verdict::inaccurate,
             "Solving with the factors overflowed. If every attempt ends so, the matrix is "
             "singular: check the model for missing supports and duplicated elements.");
    } else {
      refuse(Verdict::inaccurate,
             fmt::format("The factors do not reproduce the matrix (backward error {:.1e}): "
                         "their elements grew too much, or they were damaged.",
                         factor_error));
    }
  }

  void refuse_as_singular(std::string_view evidence) {
    if (!system_.low_precision()) return refuse(Verdict::singular, singular_reason(evidence, null_vector_));
    if (system_.rough) return refuse(Verdict::ill_conditioned, suspicion(evidence, null_vector_));
    refuse(
        Verdict::ill_conditioned,
        fmt::format("Low-precision factors cannot tell this matrix from a singular one ({}). It needs FP64.",
                    evidence));
  }

  // A singular matrix's factors are nonsingular by their rounding errors alone, which can put the
  // estimate just under the threshold. Then each correction is as large as the solution.
  static bool settles(const Refinement<E>& probe_case) {
    const std::vector<RefinementStep>& steps = probe_case.steps();
    return std::all_of(steps.begin() + 1, steps.end(),
                       [&](const RefinementStep& step) { return step.correction <= steps[0].size / 4; });
  }

  // Whether the nearest singular matrix may be no further than coarse entries are from the true ones.
  bool is_within_errors(double condition) const {
    return system_.entry_errors.of_matrix > kEpsilon && condition * system_.entry_errors.of_matrix >= 1;
  }

  void judge_weakest_motion(Candidate<E> weakest) {
    if (!may_be_singular_within_errors<E>(tools_, inverse_, weakest)) return;
    refuse(Verdict::undetermined,
           with_advice(
               fmt::format("x is not determined: {} may be all that holds the model.", errors_in_words()),
               null_vector_));
  }

  void judge_rounded_body(Candidate<E> weakest) {
    const int digits = rhs_.empty() ? digits_for(answer_.condition_estimate) : answer_.digits_needed;
    const Hold hold = what_holds_the_body(tools_, look_, inverse_, weakest, digits);
    answer_.digit_limits = {hold.digits, trusted_digits()};
    if (hold.rounding == 0) return;
    const std::string finding = fmt::format(
        "x is not determined: the entries seem to have been rounded, by {:.0e} of their size, and that may "
        "be all that holds the model.",
        hold.rounding);
    refuse(Verdict::undetermined, fmt::format("{} Look for weak or missing supports. {}",
                                              followed_by(finding, null_vector_), kAdviceIfExact));
  }

  // A certificate vouches for the columns.
  void judge_faint_lines(bool first) {
    const auto judge = [this](const std::vector<Index>& lines, std::string_view kind,
                              std::string_view advice) {
      if (lines.empty() || !solved()) return;
      refuse(Verdict::undetermined,
             fmt::format(
                 "x is not determined: {} {}{} (counting from 0) may hold only rounding noise in place of "
                 "zeros, being under 1e-12 times the others. {} {}",
                 kind, fmt::join(std::span(lines).first(std::min<std::size_t>(5, lines.size())), ", "),
                 lines.size() > 5 ? " and more" : "", advice, kAdviceIfExact));
    };
    if (first) {
      judge(columns_of_noise(system_), "column",
            followed_by("Look for missing supports at those unknowns.", kAdviceOnUnits));
    }
    judge(rows_of_noise(system_, b_), "row", "Look for missing supports or equations.");
  }

  // Rounding that matters would leave no x of few digits. Then b is the exact product of short numbers.
  bool is_round(Trial<E> trial) const {
    constexpr int kMostDigits = 6;
    constexpr double kRound = 1e-4;  // of a unit in the last of them
    Vector<E> x(b_.rows);
    gate_.unscale(trial, x);
    const std::span<double> numbers = as_reals(std::span(x));
    double unit = std::pow(10., std::floor(std::log10(max_abs<E>({x.data(), b_.rows, 1, b_.rows}))));
    for (int digits = 1; digits <= kMostDigits; ++digits, unit /= 10) {
      std::set<double> multiples;
      double off = 0;
      for (auto number = numbers.begin(); number != numbers.end() && off < kRound; ++number) {
        off = worst(off, std::abs(std::remainder(*number, unit)) / unit);
        if (multiples.size() < 2 && std::abs(*number) > unit / 2)
          multiples.insert(std::round(std::abs(*number) / unit));
      }
      // A single size is round by chance more often.
      if (off < (multiples.size() < 2 ? kRound / 10 : kRound)) return true;
    }
    return false;
  }

  // A right-hand side has the error that its own digits show, whichever others share its batch.
  void judge_each_by_its_errors(std::span<Candidate<E>> candidates) {
    std::map<Index, double> shown;
    system_.compute([&] {
      for (std::size_t k = 0; k < candidates.size() && !system_.entry_errors.rhs_is_vouched_for; ++k) {
        const double rounding = rounding_of_loads(as_reals(std::span(b_.column(rhs_[k]), b_.rows)));
        if (rounding > std::max(system_.entry_errors.of_rhs, shown[candidates[k].rhs]) &&
            !is_round(*candidates[k].trial))
          shown[candidates[k].rhs] = rounding;
      }
    });
    std::map<double, std::vector<Candidate<E>>> by_error;
    for (const Candidate<E>& candidate : candidates) by_error[shown[candidate.rhs]].push_back(candidate);
    for (auto& [error, alike] : by_error) {
      RemoteSystem<E> system = system_;
      system.entry_errors.of_rhs = std::max(system.entry_errors.of_rhs, error);
      shown_by_loads_ = error;
      if (solved()) judge_forward_errors({system, gate_, corrector_}, alike);
      for (const Candidate<E>& judged : alike)
        *std::ranges::find(candidates, judged.trial, &Candidate<E>::trial) = judged;
    }
  }

  void refuse_as_unmeasured(Index rhs) {
    refuse(system_.rough ? Verdict::too_rough : Verdict::inaccurate,
           fmt::format("These factors could not measure the error of x for right-hand side {}.", rhs));
  }

  void judge_rhs(Index column, const Refinement<E>& rhs) {
    require(rhs.is_measured_exactly(), "the gate has seen every exact entry");
    const Errors& errors = rhs.best().errors;
    const bool best_possible = sound_ && !system_.low_precision();
    if (gate_.backward_stable(errors) && (best_possible || rhs.acceptable(gate_))) return;
    refuse(system_.rough ? Verdict::too_rough : Verdict::inaccurate,
           fmt::format("Refinement of right-hand side {} stopped at a backward error of {:.1e} ({:.1e} "
                       "componentwise), which is not accurate enough.",
                       system_.rhs_of(column), errors.normwise, errors.unguarded));
  }

  void judge_forward_errors(const Tools<E>& tools, std::span<Candidate<E>> candidates) {
    const std::vector<ForwardError> found = find_forward_errors(tools, inverse_, candidates);
    double estimate = 0;
    for (std::size_t k = 0; solved() && k < found.size(); ++k) {
      estimate = std::max(estimate, found[k].estimate);
      answer_.forward_error_estimate = std::max(answer_.forward_error_estimate, estimate);
      if (!gate_.passes(candidates[k].errors)) {
        refuse_for_residual(candidates[k].errors, candidates[k].rhs);
      } else if (!found[k].is_measured) {
        refuse_as_unmeasured(candidates[k].rhs);
      } else if (found[k].change >= kUndetermined) {
        refuse_as_undetermined(found[k], candidates[k].rhs);
      }
    }
    if (solved() && !system_.scaling.size_exponents.empty()) {
      const ForwardError own = error_in_own_units(tools, inverse_, candidates, estimate);
      estimate = own.estimate;
      answer_.forward_error_estimate = std::max(answer_.forward_error_estimate, estimate);
      if (estimate >= kUndetermined) refuse_as_far_under_its_scales(own);
    }
    if (estimate > warning_level(tools.system.entry_errors) && estimate > worst_warned_.estimate)
      worst_warned_ = {estimate, entry_error()};
  }

  // A sound patch test has such numbers too, so the reason says how to go on.
  void refuse_as_far_under_its_scales(const ForwardError& found) {
    refuse(found.is_certain || !system_.low_precision() ? Verdict::undetermined : Verdict::inaccurate,
           fmt::format("x is not determined: it is far under its stated scales, and {} can change it by {}. "
                       "Check the scales, or send the numbers with all their digits. If those unknowns are "
                       "meant to vanish, as in a patch test, set --entry-error 0 to accept that.",
                       errors_in_words(), in_words(found.estimate)));
  }

  void refuse_as_undetermined(const ForwardError& found, Index rhs) {
    answer_.forward_error_estimate = std::min(found.change, std::numeric_limits<double>::max());
    const std::string finding =
        fmt::format("x is not determined: {} can change it by {}, for right-hand side {}.", errors_in_words(),
                    in_words(found.change), rhs);
    refuse(found.is_certain || !system_.low_precision() ? Verdict::undetermined : Verdict::inaccurate,
           with_advice(finding, found.moving));
  }

  // The condition is under the threshold, so the matrix is not to be called singular.
  void refuse_for_residual(const Errors& errors, Index rhs) {
    const std::string finding = fmt::format(
        "x is so large beside the load that its rounding can leave a residual of {:.1f}% of right-hand "
        "side {}, and the rule of 1% refuses it.",
        100 * errors.promised_residual, rhs);
    refuse(system_.low_precision() ? Verdict::inaccurate : Verdict::undetermined,
           with_advice(finding, null_vector_));
  }

  double entry_error() const {
    return std::max({kEpsilon, system_.entry_errors.of_matrix, system_.entry_errors.of_rhs, shown_by_loads_});
  }

  std::string errors_in_words() const {
    const bool is_shown = entry_error() == std::max(shown_by_loads_, system_.entry_errors.shown.value_or(0));
    return fmt::format("relative errors of {:.0e} in the {}{}", entry_error(),
                       entry_error() == shown_by_loads_ ? "loads" : "entries",
                       is_shown ? ", which seem to have been rounded," : "");
  }

  std::string with_advice(const std::string& finding, std::string_view moving) const {
    return followed_by(
        fmt::format("{} Look for weak or missing supports. {}", followed_by(finding, moving), kAdviceOnUnits),
        entry_error() > kEpsilon ? followed_by("Send the numbers with all their digits.", kAdviceIfExact)
                                 : "");
  }

  // Unscaling is exact unless x leaves FP64's range. Then the rounded x must pass the gate itself.
  void deliver(std::span<const Index> columns, std::span<Candidate<E>> candidates) {
    std::vector<Trial<E>*> rounded;
    system_.compute([&] {
      for (std::size_t k = 0; k < columns.size(); ++k) {
        if (gate_.unscale(*candidates[k].trial, x(columns[k]))) {
          report(candidates[k].errors);
        } else {
          rounded.push_back(candidates[k].trial);
          const double largest = max_abs<E>(answer_.x.col_range(columns[k], columns[k] + 1));
          answer_.forward_error_estimate =
              std::max(answer_.forward_error_estimate,
                       std::min(1.0, std::numeric_limits<double>::denorm_min() / largest));
          if (answer_.forward_error_estimate >
              std::max(warning_level(system_.entry_errors), worst_warned_.estimate))
            worst_warned_ = {answer_.forward_error_estimate, entry_error()};
        }
      }
    });
    if (rounded.empty()) return;
    probe("numeric.x_left_range");
    for (const Measurement<E>& measurement : gate_.measure(rounded)) {
      if (!gate_.passes(measurement.errors) || answer_.forward_error_estimate >= kUndetermined) {
        return refuse(Verdict::unrepresentable,
                      "The solution is too large or too small for FP64 (about 1e-308 to "
                      "1e308). Choose other units for the unknowns or the loads.");
      }
      report(measurement.errors);
    }
    system_.compute([&] {
      for (std::size_t k = 0; k < columns.size(); ++k) gate_.unscale(*candidates[k].trial, x(columns[k]));
    });
  }

  void report(const Errors& errors) {
    answer_.backward_error = std::max(answer_.backward_error, errors.normwise);
    answer_.componentwise_error = std::max(answer_.componentwise_error, errors.componentwise);
  }

  void warn_of_typed_loads(std::span<const Index> columns, std::span<const Candidate<E>> candidates) {
    for (const Index k : ruled_by_last_digits<E>(tools_, candidates, b_, columns)) {
      if (is_round(*candidates[k].trial)) continue;
      answer_.warning = fmt::format(
          "x can be trusted only if the loads are exact: right-hand side {} has so few digits that, if it "
          "was "
          "rounded, that is most of x. Send the loads with all their digits. {}",
          candidates[k].rhs, kAdviceIfExact);
      return;
    }
  }

  void warn_of_huge_x(const Candidate<E>& candidate) {
    answer_.warning = with_advice(
        fmt::format("x solves the equations, but after scaling it is {:.0e} times right-hand side {}.",
                    candidate.errors.size, candidate.rhs),
        null_vector_);
  }

  void warn_of_few_digits() {
    const double error = worst_warned_.estimate, condition = answer_.condition_estimate;
    if (error == 0) return;
    const int digits = std::max(0, int(-std::log10(error)));
    const bool ill_conditioned = condition * worst_warned_.entry_error * 1000 >= error;
    const std::string cause =
        ill_conditioned
            ? fmt::format(
                  "the matrix is ill-conditioned (about {:.0e} after scaling). Look for weak supports, very "
                  "thin parts and nearly coincident elements",
                  condition)
            : "some unknowns barely affect the equations, beside the others. Check their units and how they "
              "are held";
    answer_.warning = fmt::format(
        "Only about {} of the 16 digits of x's largest entries can be trusted, given errors of {:.0e} in the "
        "entries: {}.",
        digits, worst_warned_.entry_error, cause);
    if (ill_conditioned) answer_.warning = followed_by(answer_.warning, null_vector_);
  }

  // One more than a print would have, since the bound errs on the safe side.
  int trusted_digits() const {
    const int possible = look_.rounding().of_all == 0 ? look_.rounding().possible_digits : 0;
    return possible > 0 ? std::min(possible + 1, kUsualDigits) : kUsualDigits;
  }

  // Rounding may have left no trace in the numbers, and then only their owner knows.
  void warn_of_digits_needed() {
    if (answer_.digits_needed <= answer_.digit_limits.trusted || !answer_.warning.empty()) return;
    answer_.warning = fmt::format(
        "x can be trusted only if the entries are good to {} digits. If they may have been rounded to fewer, "
        "or have been through float32, state their error with --entry-error. {}",
        answer_.digits_needed, kAdviceIfExact);
  }

  const RemoteSystem<E>& system_;
  const Look<E>& look_;
  NearPasses<E>& near_;
  const Gate<E> gate_;
  View<const E> b_;
  Corrector<E> corrector_{
      system_, b_.cols + (system_.certificate || system_.await_certificate ? 0 : kColumnsBesideLoads)};
  const Tools<E> tools_{system_, gate_, corrector_};
  std::vector<Index> rhs_;
  std::vector<Refinement<E>> batch_;  // theirs first
  InverseNorms inverse_;
  std::string null_vector_;    // of the probe's solution, in which the weakest directions stand out
  bool sound_ = false;         // the factors are as good as their precision allows
  double shown_by_loads_ = 0;  // the rounding of those that are being judged, if only their digits show it
  struct {
    double estimate = 0, entry_error = 0;
  } worst_warned_;
  Answer<E> answer_{{.verdict = Verdict::solved}};
};

// All other findings rest on exact products alone.
bool copy_may_be_to_blame(const Findings& findings) {
  return findings.verdict == Verdict::too_rough || findings.verdict == Verdict::inaccurate ||
         (findings.verdict == Verdict::ill_conditioned && findings.condition_estimate < kDoubtfulCondition);
}

}  // namespace

template <Entry E>
Answer<E> find_answer(const RemoteSystem<E>& system, In<E> b) {
  require(b.rows == system.n() && b.rows > 0, "b has a row for each equation");
  require(system.start.cols == 0 || (system.start.rows == b.rows && system.start.cols == b.cols),
          "a start has the shape of b");
  Index passes = 0;
  RemoteSystem<E> counted = system;
  Look<E> look(counted);
  counted.has_near_products &= max_abs<E>(b) > 0;  // only a right-hand side brings an exact pass
  NearPasses<E> near(counted, std::bind_front(&Look<E>::multiply, &look));
  std::optional<Search<E>> search;
  counted.multiply = [&](View<const E> x, Summation summation) {
    if (system.before_pass) system.before_pass([&] { return search->iterates(); });
    return ++passes, near.multiply(x, summation);
  };
  const auto search_and_make_sure = [&] {
    const Answer<E> answer = search.emplace(counted, look, near, b).run();
    if (answer.verdict == Verdict::singular && near.were_relied_on() && search->confirm_singular())
      return answer;
    if (near.await_exact_pass()) counted.multiply({nullptr, b.rows, 0, b.rows}, Summation::working);
    const bool is_solved = answer.verdict == Verdict::solved;
    if (!near.were_relied_on() || (answer.verdict != Verdict::singular &&
                                   near.are_borne_out(is_solved ? answer.condition_estimate : kInfinity)))
      return answer;
    probe("numeric.searched_again_by_exact_passes");
    near.forget();
    return search.emplace(counted, look, near, b).run();
  };
  if (system.multiply_adjoint)
    counted.multiply_adjoint = [&](View<const E> y) { return ++passes, system.multiply_adjoint(y); };
  // Only the iteration on the stored matrix copes with tight ties, and finds the soft motions of which rough
  // factors know nothing.
  if (system.ties && system.ties->magnification >= kTightTies && !system.fine)
    counted.fine = stored_as_copy(counted);
  Answer<E> answer = search_and_make_sure();
  const bool deserves_patience =
      system.rough && !counted.fine && (system.ties || system.n() >= kWorthPatience);
  // Tight factors take far fewer passes over a soft motion that has been proven or met, or over ties that
  // outdo the copy. They in turn may make so much of a null vector that only plain steps show it for one.
  const bool is_soft = answer.verdict == Verdict::ill_conditioned;
  const bool has_tight_ties = system.ties && system.ties->magnification >= kTightTies;
  const bool outdoes_the_copy = system.fine && (has_tight_ties || search->has_met_soft_motions());
  const bool would_crawl = deserves_patience && is_quicker_to_give_way(system, kPassesOfPatience);
  if (system.may_give_way && copy_may_be_to_blame(answer) && (is_soft || outdoes_the_copy || would_crawl)) {
    answer.verdict = Verdict::too_soft, answer.reason = kTooSoft;
  } else if ((system.fine || deserves_patience) &&
             (copy_may_be_to_blame(answer) || (is_soft && system.is_tight()))) {
    if (system.fine) probe("numeric.searched_again_without_the_copy");
    counted.fine = system.ties || deserves_patience ? std::optional(stored_as_copy(counted)) : std::nullopt;
    answer = search_and_make_sure();
  }
  const bool asks_more_than_was_certified = answer.verdict == Verdict::solved &&
                                            answer.digits_needed > answer.digit_limits.held &&
                                            (system.certificate || system.await_certificate);
  if (asks_more_than_was_certified) {
    probe("numeric.searched_again_without_the_certificate");
    RemoteSystem<E> afresh = system;
    afresh.certificate = {}, afresh.await_certificate = {};
    search.reset(), answer.x = {};
    answer = find_answer(afresh, b);
  }
  answer.passes += passes;
  return answer;
}

#define INSTANTIATE(E) template Answer<E> find_answer<E>(const RemoteSystem<E>&, In<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

std::string condition_as_evidence(double condition) {
  return fmt::format("its condition number after scaling is at least {:.0e}", condition);
}

std::string singular_reason(std::string_view evidence, std::string_view null_vector) {
  const std::string finding = fmt::format(
      "The model seems free to move: its matrix is singular to working precision ({}).", evidence);
  return fmt::format(
      "{} Check it for missing supports, for duplicated or coincident elements, and for boundary "
      "conditions that fix no reference value. {}",
      followed_by(finding, null_vector), kAdviceOnUnits);
}

std::string suspicion(std::string_view evidence, std::string_view null_vector) {
  return followed_by(
      fmt::format("The model may be free to move ({}). A dense solve in FP64 must decide.", evidence),
      null_vector);
}

}  // namespace farsolve::numeric
