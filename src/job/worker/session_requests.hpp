#pragma once

#include <memory>

#include "job/protocol/services.hpp"
#include "job/worker/job_entry.hpp"

namespace farsolve::job {

// Hands each request and message that names an epoch to that epoch's session. Both arguments must outlive it.
class SessionRequests {
 public:
  SessionRequests(const Services& services, const JobEntries& job_entries);
  ~SessionRequests();

 private:
  class Handlers;
  std::unique_ptr<Handlers> handlers_;
};

}  // namespace farsolve::job
