#pragma once

#include "matrix/models/models.hpp"
#include "matrix/sources/source.hpp"

// A matrix whose entries a user's program gives, on whichever worker needs them.
namespace farsolve::matrix {

// `referee` is told the checksums of parts, and the program's faults. It may wait, and throws Failure unless
// the bits are those that other workers have found. The models must outlive the source.
std::shared_ptr<const Source> computed_source(Models& models, pb::ComputedMatrix computed, Shape shape,
                                              Models::Referee referee);

}  // namespace farsolve::matrix
