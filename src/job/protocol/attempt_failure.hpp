#pragma once

#include <optional>
#include <string>

#include "farsolve/job.pb.h"
#include "lu/dense/layout/tile.hpp"
#include "numeric/scaling.hpp"
#include "scheduler/outcome.hpp"

// What the matrix and the pivots say of an attempt, before there is an answer to verify.
namespace farsolve::job {

using scheduler::Cause;
using scheduler::Outcome;

// Why an attempt gave no answer.
struct AttemptFailure {
  Cause cause() const { return scheduler::cause_of(outcome); }

  Outcome outcome;
  std::string detail;
  bool final = false;        // no other attempt could do better
  bool keeps_tiles = false;  // the next attempt may start from this one's compressed matrix
};

// Whether the workers may multiply in split bf16, with twelve times FP32's error.
bool may_split_products(const pb::Attempt& attempt, const numeric::Scaling& scaling);

// Whether a step's pivots, of which `largest` is the largest, are all nothing but the attempt's rounding
// errors. Refinement cannot make up for so many.
bool pivots_drowned(const pb::Attempt& attempt, const numeric::Scaling& scaling, Index width, double largest);

// What the equilibration shows to be wrong with the matrix itself.
std::optional<AttemptFailure> flaw_in(const numeric::Scaling& scaling);

// Whether the elements have grown so that the attempt is not worth finishing.
std::optional<AttemptFailure> doomed(const pb::Attempt& attempt, const lu::Growth& growth);

}  // namespace farsolve::job
