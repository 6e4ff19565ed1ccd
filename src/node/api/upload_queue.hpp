#pragma once

#include <map>
#include <string>

#include "control/jobs/job_table.hpp"
#include "core/directory.hpp"
#include "node/api/fair_pool.hpp"

namespace farsolve::node {

// Decides whose part a worker reads next. Large uploads count as one user of the pool, and within that the
// oldest goes first, so they end one after another and not all together. A part waits with its client, and
// only while an older upload's is there to be read instead.
class UploadQueue {
 public:
  UploadQueue(FairPool& pool, control::JobTable& table, const Directory& directory, Seconds touch_leeway = {})
      : pool_(pool), table_(table), directory_(directory), touch_leeway_(touch_leeway) {}

  // Waits in a fiber.
  [[nodiscard]] Semaphore::Permit acquire(const std::string& caller, const std::string& job_id, Bytes size);

 private:
  struct Upload {
    std::string user;
    double created_at_s = 0;
    Bytes allowance = 0;  // that it may still send through the line
    double served_at_s = 0;
    Instant seen_at;
    Index waiting = 0;
  };

  void look_up(const std::string& job_id);
  Semaphore::Permit acquire_in_turn(Upload& upload, Bytes size);
  void wait_while_line_moves(const std::string& job_id, Upload& upload);
  const Upload* next() const;

  FairPool& pool_;
  control::JobTable& table_;
  const Directory& directory_;
  const Seconds touch_leeway_;
  std::map<std::string, Upload> uploads_;
  const Upload* called_ = nullptr;  // whose part asks the pool next
  bool asking_ = false;
  Signal changed_;
  Instant stuck_at_;  // unless more is served
  Instant open_at_;
};

}  // namespace farsolve::node
