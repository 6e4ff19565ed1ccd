#pragma once

#include "job/protocol/attempt_failure.hpp"
#include "numeric/verdict/answer.hpp"

// How attempts end, on a cluster and in one process alike.
namespace farsolve::job {

// Of findings that are not `solved`.
inline AttemptFailure attempt_failure_of(const numeric::Findings& answer) {
  using numeric::Verdict;
  if (answer.verdict == Verdict::singular) return {Outcome::singular, answer.reason, true};
  if (answer.verdict == Verdict::undetermined) return {Outcome::undetermined, answer.reason, true};
  if (answer.verdict == Verdict::ill_conditioned) return {Outcome::ill_conditioned, answer.reason};
  if (answer.verdict == Verdict::too_rough) return {Outcome::too_rough, answer.reason};
  if (answer.verdict == Verdict::too_soft) return {Outcome::too_soft, answer.reason};
  return {Outcome::inaccurate, answer.reason, answer.verdict == Verdict::unrepresentable};
}

inline AttemptFailure has_strays() {
  return {Outcome::scattered, "the rows have large entries in columns all over the model"};
}

inline AttemptFailure has_chains() {
  return {Outcome::penalties,
          "many rows have penalties beside which single precision would lose their other entries"};
}

// A column with a zero pivot depends on those before it, so its unknown is one that moves.
inline std::string zero_pivot_hint(const pb::Job& job, Index column) {
  return job.options().transpose()
             ? fmt::format(" Equation {} (counting from 0) follows from others.", column)
             : fmt::format(" Unknown {} (counting from 0) is one that can move.", column);
}

}  // namespace farsolve::job
