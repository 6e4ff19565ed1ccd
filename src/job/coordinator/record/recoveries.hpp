#pragma once

#include <map>

#include "job/group/worker_group.hpp"

namespace farsolve::job {

// Of the time between two updates of a job's record. A healthy job makes several a second, so one that made
// none for a failure timeout has stood still or had no quorum. That time is no work, and cannot be lost.
inline Seconds outage_in(Seconds gap, const Settings& settings) {
  constexpr Seconds kUsualGap{0.5};
  return gap > std::max(kUsualGap, Seconds(settings.failure_timeout_s)) ? gap - kUsualGap : Seconds();
}

// Enters faults into a job's record. A recovery lasts until the job passes the step that it had reached.
class Recoveries {
 public:
  // The caller adds what its method lost. The time to notice the fault is there already.
  pb::Recovery& add(pb::Job& job, const Fault& fault, Index old_step, Index resumed_from_step);
  void update(pb::Job& job, Index step, bool finished);
  // Since the first fault that the job has not got past.
  Seconds held_up_for() const { return open_.empty() ? Seconds(0) : now() - open_.begin()->second.fault_at; }

 private:
  struct Open {
    Instant fault_at;
    Index old_step;
  };

  std::map<Index, Open> open_;  // by place in the job's list
};

}  // namespace farsolve::job
