#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "control/jobs/dispatcher.hpp"
#include "farsolve/node.pb.h"
#include "job/protocol/services.hpp"

namespace farsolve::node {

// Spreads the coordination of jobs over the workers, since one core cannot order, poll and refine for several
// large ones. The holder of the role coordinates one itself, and appoints a *delegate* for each that starts
// beside it. A small job goes to the worker that solves it, and a large load case to the site of its factors.
// A job whose delegate fails comes back to the holder.
//
// The invariant: all the jobs that a holder has on one matrix are with one worker, where they take turns.
// Two coordinators would take the factors from each other for ever. One in every worker.
class Delegation {
 public:
  // `after_run` is called on the worker that has coordinated a job, when it stops. It must not wait.
  using AfterRun = std::function<void(const std::string& job_id)>;
  Delegation(job::Services services, control::Membership& members, AfterRun after_run);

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

  struct Host {
    Member worker;
    Index jobs = 0;
    bool is_closing = false;  // a job waits that must come to the holder
  };

  std::string predecessor_of(const pb::Job& job) const;
  Member host_for(const pb::Job& job, const control::Allocation& allocation, const std::string& predecessor);
  Member choose(const pb::Job& job, const control::Allocation& allocation,
                const std::string& predecessor) const;
  void see_through(const control::Admission& admission, const Member& delegate);
  void await_ending(pb::Coordinate request, const Member& delegate);
  std::optional<Member> earlier_delegate(const pb::Job& job);
  bool report(const pb::Coordinate& request);
  Status act_as_delegate(const pb::Coordinate& request, Task& task);
  void prepare_for_load_cases(const std::string& job_id);
  void supersede(const std::string& job_id);

  const job::Services services_;
  control::Membership& members_;
  const AfterRun after_run_;
  std::map<std::string, Host> hosts_;  // by matrix
  Signal host_left_;
  std::map<std::string, Instant> failed_at_;  // by job, for those whose delegate has lately failed
  Index silent_delegates_ = 0;                // in a row
  std::map<std::string, Index> jobs_;         // that this holder has given to each worker, itself too
  std::map<std::string, std::shared_ptr<Task>> tasks_;  // by job
  Scope scope_;
  Rpc::Registration service_;
};

}  // namespace farsolve::node
