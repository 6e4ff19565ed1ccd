#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "core/config.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

struct Admission {
  std::string job_id;
  Allocation allocation = {};
};

// While its worker is the coordinator: runs the jobs that are admitted, and expires abandoned
// uploads. One in every worker. To stop gracefully, call stop() and then call Membership::leave().
class Dispatcher {
 public:
  // The waiting job that may start beside the running ones, if there is one.
  using Admit = std::function<std::optional<Admission>(const std::vector<QueuePlace>&)>;
  // Called again for as long as the job has neither ended nor gone back into the queue, and cancelled once
  // somebody else has ended it. An error other than unavailable or fenced fails the job on its third
  // occurrence.
  using RunJob = std::function<Status(const Admission&)>;
  // Of an upload that has been idle for upload_expiry_s or more. It expires if this returns true.
  using BeforeExpiry = std::function<bool(const Upload&, Seconds idle)>;

  Dispatcher(
      Runtime& runtime, JobTable& jobs, Membership& membership, const Settings& settings, Admit admit,
      RunJob run_job, BeforeExpiry before_expiry = [](const Upload&, Seconds) { return true; });

  // A job has been `queued`, or some job has ended. Without this hint it is noticed a little later.
  void expect_change(const std::string& queued = {});
  // Takes a second at most.
  void stop();

 private:
  // By id, the place of each job that this worker has started or taken over, and not yet let go of.
  using Active = std::map<std::string, QueuePlace>;

  void serve_queue();
  std::vector<Admission> admit_all(std::vector<QueuePlace> queue, Active& active) const;
  bool see_through(const Admission& admission);                // returns whether the job has ended
  bool wait_until_unwanted(const std::string& job_id);         // likewise
  bool run_until_ended_or_paused(const Admission& admission);  // likewise
  void report_survivals();
  Status give_up(const pb::Job& seen, const Error& cause);
  void expire_uploads();

  Runtime& runtime_;
  JobTable& jobs_;
  Membership& membership_;
  Seconds upload_expiry_;
  Admit admit_;
  RunJob run_job_;
  BeforeExpiry before_expiry_;
  Instant eager_until_;
  Index news_ = 0;
  Signal told_;
  std::set<std::string> newcomers_;  // that have been queued since the last look
  std::set<std::string> listed_;     // in the queue, at the last look
  Index looks_ = 0;
  Signal looked_;
  std::set<std::string> survived_;  // unfinished jobs whose records may still name this process
  Signal let_go_;
  Scope scope_;
};

}  // namespace farsolve::control
