#pragma once

#include <optional>
#include <string>

#include "farsolve/job.pb.h"
#include "lu/dense/layout/tile.hpp"
#include "numeric/scaling.hpp"

// What the matrix and the pivots say of an attempt, before there is an answer to verify.
namespace farsolve::job {

// Why an attempt gave no answer. `outcome` is one of those that pb::Attempt lists.
struct AttemptFailure {
  std::string outcome;
  std::string detail;
  bool final = false;        // no other attempt could do better
  bool passes = false;       // the attempt is not to blame, and has no outcome: it goes on later
  bool keeps_tiles = false;  // the next attempt may start from this one's compressed matrix
  bool crowded = false;      // it passes, once other jobs have left it more memory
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
