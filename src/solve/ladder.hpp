#pragma once

#include <optional>
#include <string>

#include "farsolve/job.pb.h"
#include "lu/tile.hpp"
#include "numeric/scaling.hpp"

// The retry ladder: low precision, FP64, a smaller d, shuffled columns, the smallest d that time allows.
// It is a function of the job's record alone, so it is bounded across restarts too.
namespace farsolve::solve {

// Why an attempt gave no answer. `outcome` is one of those that pb::Attempt lists.
struct Setback {
  std::string outcome;
  std::string detail;
  bool final = false;  // no other attempt could do better
};

// The precision, panel width and column order to try next, unless the ladder is exhausted.
std::optional<pb::Attempt> next_attempt(const pb::Job& job);

// Whether the job's options allow it to use factors that an earlier job made.
bool may_reuse(const pb::Job& job, const pb::Attempt& earlier);

// Whether the workers may multiply in split bf16, with twelve times FP32's error.
bool may_split_products(const pb::Attempt& attempt, const numeric::Scaling& scaling);

// Whether a step's pivots, of which `largest` is the largest, are all nothing but the attempt's rounding
// errors. Refinement cannot make up for so many.
bool pivots_drowned(const pb::Attempt& attempt, const numeric::Scaling& scaling, Index width, double largest);

// What the survey shows to be wrong with the matrix itself.
std::optional<Setback> flaw_in(const numeric::Scaling& scaling);

// Whether the elements have grown so that the attempt is not worth finishing.
std::optional<Setback> doomed(const pb::Attempt& attempt, const lu::Growth& growth);

std::string exhausted_reason(const pb::Job& job);

}  // namespace farsolve::solve
