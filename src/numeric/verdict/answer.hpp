#pragma once

#include <string>
#include <string_view>

#include "numeric/system/remote_system.hpp"

namespace farsolve::numeric {

enum class Verdict {
  solved,
  inaccurate,       // these factors cannot reach the gate; others may, but only dense ones
  ill_conditioned,  // these factors cannot tell this matrix from a singular one; dense FP64 ones can
  singular,         // the condition reaches 2⁵³, whatever b is
  unrepresentable,  // x overflows or underflows FP64; no other attempt can help
  too_rough,        // rough factors fell short, and a tenfold tighter tolerance may do
  undetermined,     // the entries do not fix x to a tenth, or no x in FP64 has a residual under 1%
  too_soft,         // rough factors or their copy miss the softest motions, and give way to tight ones
};

// All of an answer but x.
struct Findings {
  Verdict verdict;
  std::string reason;  // unless solved: what happened and what to do about it
  std::string warning;
  double backward_error = 0;
  double componentwise_error = 0;
  double forward_error_estimate = 0;
  double condition_estimate = 0;
  double log2_inverse_norm = 0;
  Index refinement_steps = 0;
  Index passes = 0;  // products with the stored A
  EntryErrors judged = {};
  int digits_needed = 0;  // by the entries, so that their rounding cannot change x by a tenth
  std::uint64_t scales = 0;
  DigitLimits digit_limits = {};

  Certificate certificate() const {
    return {condition_estimate, log2_inverse_norm, judged, scales, digit_limits};
  }
};

template <Entry E>
struct Answer : Findings {
  Matrix<E> x;  // only if solved
};

// Solves, refines, estimates the condition and applies the gate to the very x that it returns.
// All columns of b are refined together, so the caller must keep to a batch that fits its memory.
//
// If `system.rough`, the gate and the accuracy are the same, and:
// - Each pass is one plain solve and one product, for a batch of right-hand sides and three more columns.
//   Beside the first pass, by `system.both`, run one more plain solve and the only adjoint one.
// - With a fine copy, an iteration on it takes the place of that solve, and two passes are usually enough.
//   If the factors are then found wanting, they are tried once more without the copy.
// - Without one, that iteration runs on the stored A: at once if there are tight ties, and else as a second
// try.
// - The condition and the forward error come from refined solves, and may be handed on as a Certificate.
// - Where that would take dozens of passes, factors that `may_give_way` end as `too_soft`. Tight ones, whose
//   copy shows the soft motions, may judge a condition of up to 1e14.
// - `singular` is proven by a product with the stored A, and final. With `ill_conditioned`, the reason
//   states the suspicion, for the job's status.
template <Entry E>
Answer<E> find_answer(const RemoteSystem<E>& system, In<E> b);

std::string condition_as_evidence(double condition);
// What to tell the engineer about a singular matrix, given a clause that says how it showed, and perhaps
// a sentence from describe_null_vector().
std::string singular_reason(std::string_view evidence, std::string_view null_vector = "");
// The same, while it is only suspected.
std::string suspicion(std::string_view evidence, std::string_view null_vector);

}  // namespace farsolve::numeric
