#pragma once

#include "farsolve/parts.pb.h"
#include "job/passes/hedged_reading.hpp"
#include "matrix/survey.hpp"

// Adding up what each worker knows of A's scales, at ten bytes a column. The columns are cut into slices, and
// one worker adds up each. So nobody takes in much, and no worker's share waits behind another that is
// paused. A *share* is some parts, for which one worker answers, or any of those that have surveyed them.
namespace farsolve::job {

// The coordinator's side. `deal` has the parts that each worker answers for, and `pass` is higher than
// before. Throws Failure.
numeric::Equilibrations sum_scales(Peers& peers, Epoch epoch, Index pass, Index n,
                                   const std::map<WorkerId, std::vector<const PlacedPart*>>& deal);

// A worker's side. Calls wait in a fiber, and throw Failure.
class ScaleSums {
 public:
  // All must outlive it.
  ScaleSums(Peers& peers, const matrix::Rows& rows, matrix::Surveys& surveys)
      : peers_(peers), rows_(rows), surveys_(surveys) {}

  void find(const wire::FindScales& request);
  Buffer serve(const wire::GetScales& request);

 private:
  struct Share {
    wire::FindScales request;
    std::vector<Buffer> slices = {};  // once they are found
    Semaphore turn{1};
  };

  void make_slices(Share& share);
  Buffer add_up(const wire::GetScales& request);

  Peers& peers_;
  const matrix::Rows& rows_;
  matrix::Surveys& surveys_;
  Index pass_ = 0;
  std::map<Index, std::shared_ptr<Share>> shares_;  // of that pass
  Signal found_;
};

}  // namespace farsolve::job
