#pragma once

#include <functional>
#include <string>

#include "control/job_table.hpp"
#include "control/membership.hpp"
#include "core/config.hpp"
#include "core/fiber.hpp"

namespace farsolve::control {

// While its worker is the coordinator: runs the queue's jobs, one at a time, and expires abandoned
// uploads. One in every worker. To stop gracefully, destroy it and then call Membership::leave().
class Dispatcher {
 public:
  // Called again for as long as the job is unfinished, and cancelled once somebody else has ended it.
  // An error other than unavailable or fenced fails the job on its third occurrence.
  using RunJob = std::function<Status(const std::string& job_id)>;

  Dispatcher(Runtime& runtime, JobTable& jobs, Membership& membership, const Settings& settings,
             RunJob run_job);

 private:
  void serve_queue();
  bool see_through(const std::string& job_id);          // returns whether the job has ended
  bool wait_until_unwanted(const std::string& job_id);  // likewise
  void run_until_ended(const std::string& job_id);
  Status give_up(const pb::Job& seen, const Error& cause);
  void expire_uploads();

  JobTable& jobs_;
  Membership& membership_;
  Seconds upload_expiry_;
  RunJob run_job_;
  Scope scope_;
};

}  // namespace farsolve::control
