#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "core/api/dtype.hpp"
#include "core/validation.hpp"
#include "farsolve/job.pb.h"

// A job's claim to disk room. The job table lists them, and store/space adds them up.
namespace farsolve {

inline bool holds_room(const pb::Claim& claim) {
  return claim.state() == pb::Claim::GRANTED || claim.state() == pb::Claim::STALLED;
}

// It waits, and has once had to give way. So the matrix that it shares is only a cache until it is granted.
inline bool has_given_way(const pb::Claim& claim) {
  return claim.state() == pb::Claim::WAITING && claim.stalled_at_s() > 0;
}

// Of its entries, wherever they come from. `job` may be an outline, with any order.
inline Bytes matrix_size_of(const pb::Job& job) {
  const double size = double(job.n()) * double(job.n()) * double(entry_bytes(job.matrix().dtype()));
  return Bytes(std::min(size, double(kLargestNumber)));
}

// As the job table lists it. `job` has not ended.
inline pb::Claim listed_claim(const pb::Job& job) {
  pb::Claim claim = job.claim();
  claim.set_parity_deferred(job.state() == pb::UPLOADING ? job.rereadable() : job.has_provisional());
  claim.set_paused(job.state() == pb::QUEUED && job.has_pause());
  claim.set_pins(job.options().keep_s() > 0);
  const auto attempt = job.attempts().rbegin();
  if (!job.attempts().empty() && attempt->method() == pb::DENSE && !attempt->reused_factors())
    claim.set_factored_size(matrix_size_of(job));
  return claim;
}

// Of a job that is being uploaded.
struct OpenClaim {
  std::string id;
  std::int64_t touched = 0;  // the revision at which it last showed signs of life
  pb::Claim claim = {};
};

}  // namespace farsolve
