#pragma once

#include "core/api/claim.hpp"
#include "core/api/run.hpp"

namespace farsolve::control {

// Whether what this upload has stored stays even without a claim to more room, since its senders may have
// left. It gives way only if it has met full disks, or if a larger shape has waited for as long as an upload
// lasts. Such uploads would otherwise wait for each other.
inline bool keeps_flushed_rows(const pb::Job& job, std::uint64_t upload) {
  const auto own = std::ranges::find(job.uploads(), upload, &pb::Upload::number);
  return job.state() == pb::UPLOADING && own != job.uploads().end() && !own->rereadable() &&
         is_issued_run(own->run()) && !has_given_way(job.claim());
}

}  // namespace farsolve::control
