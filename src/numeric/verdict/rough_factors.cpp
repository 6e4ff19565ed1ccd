// Rough factors are those of a matrix far from S, so only products with S itself say anything about it.
#include "numeric/verdict/rough_factors.hpp"

#include "core/probe.hpp"
#include "numeric/verdict/convergence.hpp"
#include "numeric/verdict/null_vector.hpp"

namespace farsolve::numeric {
namespace {

// The probe is S·y = S·y₀ for a random y₀. We refine its error, which solves S·e = 0 from e = y₀. So the
// first pass forms S·y₀, and if e does not vanish, every pass measures S·e to the last bit.
constexpr Goal kProbeGoal{&Errors::size, 1e-6, 1e-6};
constexpr Goal kEstimateGoal{&Errors::relative_residual, 1e-4, 1e-4};
// Ties, or tight factors, may take the condition so far that the rounding of y alone leaves a larger
// residual.
constexpr Goal kEstimateGoalIfSoft{&Errors::relative_residual, 1e-4, 0.05};

// A softness is ‖S·e‖₂ / ‖e‖₂ over the same for y₀, so the condition of S is at least its inverse.
constexpr double kWorthPolishing = 1e-9;
// Factors that leave more of the probe than this are wrong in too many directions for one digit to help.
constexpr double kHopelessError = 0.9;
// An estimate that is so many times less than the probe has proven has missed the weakest motion.
constexpr double kMissedMotion = 2;
// A pass with a copy that shows every motion takes far more than this factor from the probe's error.
constexpr double kLeastGain = 30;
// Under this condition, it is not softness that makes a copy fall short.
constexpr double kSoftCondition = 1e8;
// The rigid motions of two bodies.
constexpr Index kMostNullVectors = 12;

// The first correction does not count: ties may magnify the copy's error in it. Nor does the last, which does
// no more than reach the target.
template <Entry E>
bool stood_still(const Refinement<E>& probe) {
  const auto gains_little = [](const RefinementStep& before, const RefinementStep& after) {
    return after.errors.size > std::max(before.errors.size / 2, kProbeGoal.target);
  };
  return std::adjacent_find(probe.steps().begin() + 1, probe.steps().end(), gains_little) !=
         probe.steps().end();
}

// Tight factors recover soft motions too.
template <Entry E>
Goal probe_goal(const RemoteSystem<E>& system, double typical_stiffness) {
  Goal goal = kProbeGoal;
  goal.null_stiffness = system.scaling.norm1 / kSingularCondition / 2;
  if (!system.is_tight()) goal.soft_stiffness = kWorthPolishing * typical_stiffness;
  return goal;
}

// Those of the factors, for their least singular values, by one step of inverse iteration on a block.
template <Entry E>
Matrix<E> weakest_left_vectors(const RemoteSystem<E>& system) {
  const Index n = system.n(), width = std::min(kMostNullVectors, n);
  const Vector<E> start = random_vector<E>(n * width, system.seed);
  return system.solve(Op::adjoint, system.solve(Op::plain, {start.data(), n, width, n}));
}

// Noise in the entries leaves S·e a part along the left null vectors. The factors turn that part into a
// multiple of e, so refinement stalls about √n times above it. Deflation takes it the rest of the way.
template <Entry E>
double polished_condition(const Tools<E>& tools, Trial<E>& probe, double typical) {
  const RemoteSystem<E>& system = tools.system;
  const Matrix<E> weakest = weakest_left_vectors(system);
  Refinement<E> candidate(probe, probe_goal(system, typical));
  system.compute([&] { candidate.deflate(weakest); });
  Refinement<E>::refine(tools, {&candidate, 1});
  if (proven_condition(candidate.steps()) >= kSingularCondition) probe = candidate.trial();
  return proven_condition(candidate.steps());
}

RoughFindings give_way(double condition, const Scaling& scaling) {
  farsolve::probe("numeric.gave_way_to_tight_factors");
  return {Verdict::too_soft, kTooSoft, {.scaled = condition / scaling.norm1}};
}

template <Entry E>
RoughFindings judge_lost_probe(const Tools<E>& tools, Refinement<E>& probe) {
  const RemoteSystem<E>& system = tools.system;
  const std::vector<RefinementStep>& steps = probe.steps();
  const double typical = steps[0].errors.stiffness;
  const double softness = probe.best().errors.stiffness / typical;
  if (!(softness <= kBeyondFp32)) {
    const double error = std::ranges::min(steps, {}, &RefinementStep::size).size / steps[0].size;
    return {error <= kHopelessError ? Verdict::too_rough : Verdict::inaccurate,
            fmt::format("Refinement with the low-rank factors did not recover a known solution, by pass {}.",
                        steps.size())};
  }
  double condition = proven_condition(probe.steps());

  if (condition < kSingularCondition && softness <= kWorthPolishing)
    condition = std::max(condition, polished_condition(tools, probe.trial(), typical));
  std::string null_vector;
  system.compute([&] { null_vector = describe_null_vector<E>(probe.trial().y); });
  const std::string evidence = condition_as_evidence(condition);
  const InverseNorms inverse{.scaled = condition / system.scaling.norm1};
  if (condition >= kSingularCondition)
    return {Verdict::singular, singular_reason(evidence, null_vector), inverse};
  return {Verdict::ill_conditioned, suspicion(evidence, null_vector), inverse};
}

// The probe's error has become a motion that the copy does not show, and has stopped getting softer well
// short of a null vector's. Each solve from here on would take dozens of passes.
template <Entry E>
bool is_stuck_on_a_soft_motion(const Refinement<E>& probe) {
  const std::vector<RefinementStep>& steps = probe.steps();
  if (steps.size() < 3 || probe.tolerable()) return false;
  const Errors &before = steps.end()[-2].errors, &last = steps.back().errors;
  return last.size > before.size / kLeastGain && last.stiffness > before.stiffness / 2 &&
         last.stiffness <= kBeyondFp32 * steps[0].errors.stiffness && !may_prove_singular(steps);
}

// Puts the two `magnified` right-hand sides behind the probe, and refines all that is not yet.
template <Entry E>
RoughFindings estimate_with(const Tools<E>& tools, std::vector<Refinement<E>>& batch, Index probe,
                            View<const E> magnified) {
  const auto& [system, gate, corrector] = tools;
  batch.erase(batch.begin() + probe + 1, batch.end());
  for (Index k = 0; k < magnified.cols; ++k) {
    const E* const c = magnified.column(k);
    batch.emplace_back(Trial<E>{.c = Vector<E>(c, c + system.n()), .y = Vector<E>(system.n())},
                       system.ties || system.is_tight() ? kEstimateGoalIfSoft : kEstimateGoal);
  }
  for (std::size_t steps = 0; steps < batch[probe].steps().size();) {
    steps = batch[probe].steps().size();
    Refinement<E>::refine(tools, batch, 1);
    // No further pass can undo that proof.
    if (!batch[probe].tolerable() && proven_condition(batch[probe].steps()) >= kSingularCondition)
      return judge_lost_probe(tools, batch[probe]);
    const bool crawls =
        !batch[probe].tolerable() &&
        is_quicker_to_give_way(system, passes_left(batch[probe].steps(), system.fine.has_value()));
    if (crawls || (system.may_give_way && corrector.was_fine() && is_stuck_on_a_soft_motion(batch[probe])))
      return give_way(proven_condition(batch[probe].steps()), system.scaling);
  }
  Refinement<E>::refine(tools, batch);
  if (!batch[probe].tolerable()) return judge_lost_probe(tools, batch[probe]);
  if (!std::ranges::all_of(batch, [&](const Refinement<E>& each) { return each.acceptable(gate); }))
    return {Verdict::too_rough, "Refinement with the low-rank factors stalled short of full accuracy."};
  RoughFindings findings;
  system.compute([&] {
    const Vector<E>& column = batch[probe + 1].trial().y;
    findings.inverse = inverse_norms_from<E>(system.scaling, column, batch[probe + 2].trial().y);
    findings.null_vector = describe_null_vector<E>(column);
  });
  return findings;
}

}  // namespace

template <Entry E>
RoughFindings refine_with_rough_factors(const Tools<E>& tools, std::vector<Refinement<E>>& batch) {
  const RemoteSystem<E>& system = tools.system;
  const Index n = system.n(), probe = std::ssize(batch);
  Matrix<E> magnified;
  system.compute([&] {
    batch.emplace_back(Trial<E>{.c = Vector<E>(n), .y = random_vector<E>(n, system.seed)}, kProbeGoal);
  });
  system.both([&] { Refinement<E>::refine(tools, batch, 1); },
              [&] { magnified = most_magnified_rhs(system); });
  batch[probe].set_goal(probe_goal(system, batch[probe].steps()[0].errors.stiffness));
  RoughFindings findings = estimate_with<E>(tools, batch, probe, magnified);
  if (findings.verdict != Verdict::solved) return findings;

  // The iteration can find a soft motion of which the factors know nothing, so that they chose badly. The
  // exact passes can find one of which the copy knows nothing either.
  Corrector<E>& corrector = tools.corrector;
  const double proven = proven_condition(batch[probe].steps()) / system.scaling.norm1;
  const auto has_missed = [&] { return proven > kMissedMotion * findings.inverse.scaled; };
  const bool is_blind =
      has_missed() || (system.fine && (corrector.has_stalled() || stood_still(batch[probe])));
  const double most_weight = system.ties ? system.ties->magnification : 1;
  const double condition = system.scaling.norm1 * std::max(proven, findings.inverse.scaled);
  if (is_blind && system.may_give_way && condition >= kSoftCondition)
    return give_way(condition, system.scaling);
  if (is_blind) farsolve::probe("numeric.left_a_copy_that_hides_a_motion"), corrector.leave_the_copy();
  if (is_blind || corrector.magnification() * most_weight > findings.inverse.scaled) {
    farsolve::probe("numeric.estimated_the_condition_again");
    const InverseNorms earlier = findings.inverse;
    findings = estimate_with<E>(tools, batch, probe, most_magnified_rhs(corrector.sharpened()));
    findings.inverse = {std::max(findings.inverse.scaled, earlier.scaled),
                        std::max(findings.inverse.weighted, earlier.weighted)};
  }
  if (findings.verdict == Verdict::solved && (has_missed() || corrector.has_stalled()))
    return {Verdict::too_rough, "The low-rank factors do not show the model's weakest motion."};
  return findings;
}

#define INSTANTIATE(E) \
  template RoughFindings refine_with_rough_factors(const Tools<E>&, std::vector<Refinement<E>>&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
