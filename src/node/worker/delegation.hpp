#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "control/jobs/dispatcher.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::node {

// Spreads the coordination of jobs over the workers, since one core cannot order, poll and refine for several
// large ones. The holder of the role coordinates one itself, and appoints a *delegate* for each that starts
// beside it. A job whose delegate fails comes back to the holder. One in every worker.
class Delegation {
 public:
  Delegation(job::Services services, control::Membership& members);

  // As job::coordinate(), for the holder of the role.
  Status coordinate(const control::Admission& admission);
  // Gives up the jobs for which this worker is the delegate, and takes no more.
  void resign();

 private:
  struct Task {
    Epoch appointment = 0;
    bool superseded = false;
    std::optional<Status> outcome;
    Signal changed;
  };

  std::optional<Member> choose(const control::Admission& admission) const;
  void see_through(const control::Admission& admission, const Member& delegate);
  bool report(const std::string& job_id, Epoch appointment);
  Status act_as_delegate(const std::string& job_id, Task& task);
  void supersede(const std::string& job_id);

  const job::Services services_;
  control::Membership& members_;
  std::map<std::string, Index> jobs_;  // that this holder has given to each worker, itself too
  std::map<std::string, std::shared_ptr<Task>> tasks_;  // by job
  Scope scope_;
  Rpc::Registration service_;
};

}  // namespace farsolve::node
