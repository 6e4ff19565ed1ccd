#pragma once

#include "farsolve/job.pb.h"
#include "lu/dense/layout/tile.hpp"

namespace farsolve::job {

// The curve is in the job's record, which is rewritten several times a second.
inline constexpr Index kMostCurvePoints = 64;

// Notes the growth that is known when the log has `step` of its `steps`. The steps fall into equal stretches,
// and each keeps its latest note. A recovery that goes back forgets the notes after its step.
void note_growth(pb::GrowthCurve& curve, Index step, Index steps, const lu::Growth& growth);

}  // namespace farsolve::job
