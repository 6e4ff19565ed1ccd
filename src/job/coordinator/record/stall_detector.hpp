#pragma once

#include <optional>
#include <tuple>

#include "core/runtime/fiber.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// Whether a running job is getting anywhere, judged by its record and the store alone, whatever solves it.
// One for each job of a coordinator. Calls wait in a fiber, and throw Failure.
class StallDetector {
 public:
  explicit StallDetector(const Services& services) : services_(services) {}

  // Runs beside an epoch that keeps `job` up to date, and throws once that has stood still for too long.
  [[noreturn]] void watch(const pb::Job& job);
  // After each epoch that failed. Pauses the job if another would fail too, and returns whether it did.
  // A coordinator that is `isolated` from most workers cannot tell.
  bool pause_if_hopeless(const pb::Job& job, const Error& failure, bool isolated);

 private:
  // Attempts, step, arithmetic, solved right-hand sides, waits to store x, triangular solves, skeleton
  // rounds, strips, skeleton tasks, saved replies.
  using Mark = std::tuple<int, Index, double, Index, Index, Index, Index, Index, Index, int>;

  // Since the job last got further than it had ever been.
  struct Standstill {
    Instant since = now();  // or since the last stall
    Index stalls = 0;
    Index failures = 0;
    std::optional<Instant> input_missing_since;
    std::optional<Instant> refused_since;  // by errors that do not pass by themselves
  };

  static Mark mark_of(const pb::Job& job);
  Seconds timeout() const;
  void count_stall(const pb::Job& job);
  std::optional<std::string> lasting_lack_of_input(const pb::Job& job);
  bool pause(const pb::Job& job, pb::Pause::Cause cause, const std::string& reason);

  const Services& services_;
  Mark furthest_{};
  Standstill standstill_;
};

}  // namespace farsolve::job
