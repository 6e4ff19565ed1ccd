#pragma once

#include <map>
#include <memory>
#include <optional>

#include "control/jobs/job_table.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::node {

// Peeks at jobs for the parts that arrive. A peek that began after a request had arrived shows all that its
// sender can have known of, so it is as good as the request's own. Requests wait for memory and for their
// bodies, and the busier a worker is, the more of them share one peek.
class JobHints {
 public:
  explicit JobHints(control::JobTable& table) : table_(table) {}

  // Waits in a fiber.
  Result<pb::Job> peek(const std::string& id, Instant asked_at);

 private:
  struct Peek {
    Instant began;
    std::optional<Result<pb::Job>> outcome = {};
  };

  control::JobTable& table_;
  std::map<std::string, std::shared_ptr<Peek>> latest_;
  Signal ended_;
};

}  // namespace farsolve::node
