#pragma once

#include <cstdint>
#include <string>

#include "farsolve/job.pb.h"

// A job's claim to disk room. The job table lists them, and store/space adds them up.
namespace farsolve {

inline bool holds_room(const pb::Claim& claim) {
  return claim.state() == pb::Claim::GRANTED || claim.state() == pb::Claim::STALLED;
}

// Of a job that is being uploaded.
struct OpenClaim {
  std::string id;
  std::int64_t touched = 0;  // the revision at which it last showed signs of life
  pb::Claim claim = {};
};

}  // namespace farsolve
