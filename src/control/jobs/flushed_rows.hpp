#pragma once

#include "core/api/claim.hpp"
#include "core/api/run.hpp"

namespace farsolve::control {

// Whether its senders may have been told that their rows are saved, and have left. Such an upload goes only
// when it expires, or by its owner's word: the run is ended, the job is cancelled, or another run is
// committed. Its claim to more room can lapse, but no shortage takes what it has stored.
inline bool is_flushed(const pb::Upload& upload) {
  return !upload.rereadable() && is_issued_run(upload.run());
}

inline bool keeps_flushed_rows(const pb::Job& job, std::uint64_t upload) {
  const auto own = std::ranges::find(job.uploads(), upload, &pb::Upload::number);
  return job.state() == pb::UPLOADING && own != job.uploads().end() && is_flushed(*own);
}

}  // namespace farsolve::control
