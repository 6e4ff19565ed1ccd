#pragma once

#include "core/units.hpp"
#include "farsolve/job.pb.h"

// A rough model of a healthy job's first attempt. It only chooses between placements and estimates starts.
namespace farsolve::solve {

// The workers that would hold the tiles.
struct Team {
  Index workers = 1;
  Index threads = 1;
  bool across_sites = false;
};

struct Cost {
  Seconds total() const { return loading + arithmetic + latency; }

  Seconds loading;
  Seconds arithmetic;
  Seconds latency;  // of the steps and the refinement, which another job's arithmetic can fill
};

// `sites` is how many the input is stored across.
Cost cost_of(const pb::Job& job, const Team& team, Index sites);

// What a step takes however little arithmetic it has.
Seconds step_time(Index workers, bool across_sites);

}  // namespace farsolve::solve
