#pragma once

#include <variant>

#include "job/passes/distributed_matrix.hpp"
#include "job/passes/input.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "job/protocol/low_rank_wire.hpp"

// What the coordinator finds out about a stored matrix before it is compressed. All throw Failure.
namespace farsolve::job::low_rank {

// From a few rows: see numeric/low_rank/compression/sample.hpp.
bool looks_compressible(const Services& services, const Input& input, const matrix::Shape& shape);

// In two passes: one for the scales, and one for each row's largest entries.
std::variant<Analysis, AttemptFailure> analyse(DistributedMatrix& matrix, Index width);
// In one pass.
std::optional<AttemptFailure> find_flaw(DistributedMatrix& matrix);
// Of a matrix that has none: in the scales of the transpose's equations, or in stated ones.
Analysis analyse(DistributedMatrix& matrix, Index width, const numeric::TransposedScaling& scaling);

}  // namespace farsolve::job::low_rank
