#pragma once

#include <map>

#include "control/jobs/job_table.hpp"
#include "core/directory.hpp"
#include "core/runtime/fiber.hpp"

// An open load case holds its matrix against eviction only while it sends b or commits. Then its claim
// lapses, and leaves the matrix a cache. Its next request asks for room again, and its commit checks the
// matrix anew.
namespace farsolve::node {

// The side of the workers that take its requests. Calls wait in a fiber.
class LoadCaseHolds {
 public:
  explicit LoadCaseHolds(control::JobTable& table) : table_(table) {}

  // Both do nothing for any other job, and nothing for a load case of a few seconds.
  void renew(const pb::Job& job);
  void keep_renewing(const pb::Job& job, Scope& scope);

 private:
  control::JobTable& table_;
  std::map<std::string, Instant> renewed_at_;  // by id
};

// `is_on_duty` is true for one worker, while it has a quorum.
[[noreturn]] void release_idle_load_cases(control::JobTable& table, const Directory& directory,
                                          const std::function<bool()>& is_on_duty);

}  // namespace farsolve::node
