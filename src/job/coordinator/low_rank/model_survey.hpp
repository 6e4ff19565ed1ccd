#pragma once

#include <variant>

#include "job/passes/distributed_matrix.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "job/protocol/low_rank_wire.hpp"

namespace farsolve::job::low_rank {

// The analysis of a model that has points: see numeric/low_rank/cross/survey.hpp. Each block goes first to
// the workers that will compress its strip, since a model may remember its dearest entries. Throws Failure.
std::variant<Analysis, AttemptFailure> analyse_model(WorkerGroup& worker_group, Epoch epoch, Index n,
                                                     Index width,
                                                     const std::function<Holders(Index blocks)>& compressors,
                                                     const Recall& recall);

}  // namespace farsolve::job::low_rank
