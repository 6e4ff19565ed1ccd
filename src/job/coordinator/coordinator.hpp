#pragma once

#include <functional>
#include <string>

#include "job/protocol/services.hpp"

namespace farsolve::job {

// Coordinates a queued or running job until it has ended or waits again. Fails with fenced if another
// coordinator took over or the job was cancelled, and with unavailable if the quorum went; calling it again,
// here or on another worker, resumes the job. Calls `stand_aside` if it keeps failing while most live
// workers are out of its reach: another coordinator may do better. If the job has just been `appointed` to
// this worker, it begins in that epoch.
Status coordinate(Services services, const std::string& job_id, const control::Allocation& allocation,
                  std::function<void()> stand_aside, std::optional<pb::Job> appointed = {});

}  // namespace farsolve::job
