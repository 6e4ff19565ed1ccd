#pragma once

#include <variant>

#include "job/passes/distributed_matrix.hpp"
#include "job/passes/input.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "job/protocol/low_rank_wire.hpp"

// What the coordinator finds out about a stored matrix before it is compressed. All throw Failure.
namespace farsolve::job::low_rank {

// The tolerance at which it seems to compress, from a few rows: see numeric/low_rank/compression/sample.hpp.
// If those are sparse and scattered it tries others, since they may be a model's few finite elements.
std::optional<double> sample_tolerance(const Services& services, Peers& peers, const Input& input,
                                       const pb::Job& job);

// See numeric/low_rank/ordering/ordering.hpp.
std::variant<Analysis, AttemptFailure> analyse(DistributedMatrix& matrix, Index width);
// In one pass.
std::optional<AttemptFailure> find_flaw(DistributedMatrix& matrix);
// Of a matrix that has none: in the scales of the transpose's equations, or in stated ones.
Analysis analyse(DistributedMatrix& matrix, Index width, const numeric::TransposedScaling& scaling);

// See numeric::low_rank::lift().
void lift(DistributedMatrix& matrix, Analysis& analysis);

}  // namespace farsolve::job::low_rank
