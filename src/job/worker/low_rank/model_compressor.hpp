#pragma once

#include "farsolve/compression.pb.h"
#include "job/protocol/low_rank_wire.hpp"
#include "matrix/sources/source.hpp"
#include "numeric/low_rank/fine/tile_keeper.hpp"

namespace farsolve::job::low_rank {

// What a worker does for cross approximation, from its own copy of the model and with no other worker's help.
// Calls wait in a fiber, and throw Failure.
class ModelCompressor {
 public:
  struct Made {
    Strip strip;
    Index evaluated_entries;
    bool is_misscaled;
  };

  // The source must outlive it.
  ModelCompressor(const matrix::Source& source, Index threads) : source_(source), threads_(threads) {}

  Buffer survey(const wire::SurveyModel& request, const Buffer& payload);
  // Nothing, if it may give up and not even the far tiles compress.
  std::optional<Made> compress(const Analysis& analysis, Index strip, Accuracy accuracy, bool may_give_up);

 private:
  const matrix::Entries& entries() const;
  Buffer points();

  const matrix::Source& source_;
  const Index threads_;
  Buffer points_;
};

}  // namespace farsolve::job::low_rank
