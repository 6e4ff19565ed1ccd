#pragma once

#include <variant>

#include "here/rows.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"

namespace farsolve::here {

// A system that has everything but its products with A. It owns its factors.
template <numeric::Entry E>
using Factored = std::variant<numeric::RemoteSystem<E>, job::AttemptFailure>;

// Both make the job's last attempt, and note in it what they find.

template <numeric::Entry E>
Factored<E> factor_densely(const Rows<E>& rows, const numeric::Scaling& scaling, pb::Job& job);

// Within about so much `memory`. The analysis must outlive the result.
template <numeric::Entry E>
Factored<E> factor_compressed(const Rows<E>& rows, const numeric::low_rank::Analysis& analysis, Bytes memory,
                              pb::Job& job);

// Notes the growth, and says whether it dooms the attempt.
inline std::optional<job::AttemptFailure> judge_growth(const lu::Growth& growth, pb::Job& job) {
  pb::Attempt& attempt = *job.mutable_attempts()->rbegin();
  attempt.set_growth(growth.max_u);
  job.mutable_accuracy()->set_growth(growth.max_u);
  job.mutable_accuracy()->set_max_multiplier(growth.max_multiplier);
  return job::doomed(attempt, growth);
}

}  // namespace farsolve::here
