#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "core/probe.hpp"
#include "job/protocol/timeline.hpp"
#include "job/worker/factor_cache.hpp"
#include "job/worker/session/epoch_session.hpp"

namespace farsolve::job {

// A worker that hears nothing from a job's coordinator for this long stops, and keeps the tiles.
inline constexpr Seconds kOrphaned{60};

// What a worker knows of one job. Each job is fenced by itself.
struct JobEntry {
  JobEntry(Runtime& runtime, const std::string& job_id) : timeline(runtime, job_id) {}

  // Epochs only rise, except after etcd has been rebuilt, by when the old one has long been silent.
  void enter(Epoch next) {
    if (epoch != 0 && next < epoch && now() - heard < kOrphaned) {
      probe("solve.refused_old_coordinator");
      throw Failure(
          error(Code::fenced, "job {} has moved on from epoch {} to {}", timeline.job_id(), next, epoch));
    }
    epoch = next;
    heard = now();
    ended = false;
    entered.notify();
  }

  Epoch epoch = 0;
  Epoch planned = 0;        // the latest epoch whose session has begun
  std::uint64_t place = 0;  // of its latest fence
  Instant heard{};
  bool ended = false;
  bool solved = false;
  std::optional<FactorsId> factors;  // of its latest attempt
  Timeline timeline;
  Signal entered;
  Semaphore changing_session{1};
  std::shared_ptr<void> lifeline;  // as long as the session: see restart_after_crash()
  std::unique_ptr<EpochSession> session;
};

using JobEntries = std::map<std::string, std::shared_ptr<JobEntry>>;  // by job

}  // namespace farsolve::job
