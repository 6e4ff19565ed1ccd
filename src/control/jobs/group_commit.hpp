#pragma once

#include <list>

#include "control/jobs/job_record.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

// For rewrites of different jobs that all change one guard, and so would succeed only one at a time. Those
// that come while a transaction is under way make up the next.
class GroupCommit {
 public:
  GroupCommit(KeyValue& etcd, std::vector<std::string> guard_keys)
      : etcd_(etcd), guard_keys_(std::move(guard_keys)) {}

  // As rewrite_job(). Another fiber may run the edit, also after this one is cancelled, so it must own all
  // that it uses.
  Result<pb::Job> rewrite(JobEdit edit);

 private:
  struct Request {
    JobEdit edit;
    std::optional<Result<pb::Job>> outcome = {};
  };

  void write_next_group();

  KeyValue& etcd_;
  const std::vector<std::string> guard_keys_;
  std::list<std::weak_ptr<Request>> waiting_;
  Semaphore turn_{1};
};

}  // namespace farsolve::control
