#pragma once

#include <memory>

namespace farsolve::store {

// Repair and scrubbing share a small worker's core, disk and link with its jobs, and yield to them.
class MaintenanceThrottle {
 public:
  // For as long as the result lives.
  std::shared_ptr<void> make_way() const { return jobs_; }

  bool has_jobs() const { return jobs_.use_count() > 1; }
  // By which work that can wait is drawn out.
  double slowdown() const { return has_jobs() ? kSlowdownForJobs : 1; }

 private:
  static constexpr double kSlowdownForJobs = 4;

  const std::shared_ptr<void> jobs_ = std::make_shared<char>();
};

}  // namespace farsolve::store
