#pragma once

#include "core/error.hpp"
#include "farsolve/job.pb.h"

// A job's stages, and every way from one to another. The job table checks each change of a record here, but
// for those by which a recovery overrules a history that it has given up.
namespace farsolve::control {

// Its state, and whether it is acknowledged: see provisional.hpp. A paused job is a queued one.
enum class Stage {
  uploading,
  queued_provisionally,
  running_provisionally,
  queued,
  running,
  ended_provisionally,  // solved or failed, like the next
  ended,
  cancelled,
  deleted,
};

Stage stage_in_life(const pb::Job& job);
bool may_become(Stage from, Stage to);

// Promise 3: an id names one input, and ends once.
Status check_change(const pb::Job& before, const pb::Job& after);

// Unlike a comparison of fields, true of NaN.
inline bool same(const google::protobuf::MessageLite& a, const google::protobuf::MessageLite& b) {
  return a.SerializeAsString() == b.SerializeAsString();
}

}  // namespace farsolve::control
