#pragma once

#include <optional>
#include <string>

#include "control/jobs/job_table.hpp"

namespace farsolve::control {

// Only rows whose senders have said that they can read them again are given up.
bool can_give_way(const pb::Job& job);

// Load cases and patches keep their matrices from eviction even while they wait for room, which may be all
// the room that there is. This ends that, for all matrices but one. Waits in a fiber, and throws Failure.
void release_shared_matrices(JobTable& table, const std::string& but_bucket);

// A running job's want of disk room, for its x or for what leaves the memory. Nothing is promised to uploads
// and provisional jobs, so they give way to an acknowledged job once evicting caches has not been enough.
class RoomShortage {
 public:
  // After each try that found no room. Best effort, and waits in a fiber.
  void note(JobTable& table, const std::string& job_id);
  void end() { since_.reset(); }

 private:
  std::optional<Instant> since_;
};

}  // namespace farsolve::control
