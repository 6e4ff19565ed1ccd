#pragma once

#include <map>

#include "job/group/worker_group.hpp"

namespace farsolve::job {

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
