#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "core/config.hpp"
#include "core/runtime/fiber.hpp"
#include "scheduler/cost_model.hpp"
#include "scheduler/pause_meter.hpp"

// What slows a job besides other jobs. It goes into the times that jobs are promised, and into no decision.
namespace farsolve::scheduler {

struct Background {
  struct Upload {
    control::QueuePlace place;  // that it will take
    Seconds ends;               // from now
  };

  std::vector<Upload> uploads = {};  // in the order of their ends
  double upload_utilisation = 0;     // of the workers' threads, until the last has ended
  Pauses pauses = {};
};

// Takes its own worker as a sample of all, since each is sent an equal share of every matrix. So it sends no
// message.
class BackgroundMeter {
 public:
  BackgroundMeter(Runtime& runtime, const Settings& settings);

  // A client has sent this worker so much of a matrix.
  void note_part(const std::string& job_id, Bytes size);
  Index parts_noted() const { return parts_noted_; }
  Pauses pauses() const { return pause_meter_.pauses(); }
  // Waits in a fiber, if parts are arriving.
  Background read(control::JobTable& table, const Hardware& hardware, Index workers);

 private:
  struct Received {
    Bytes size = 0;
    Instant at;
  };

  double upload_bytes_per_s() const;

  const Settings& settings_;
  std::deque<Received> parts_;  // the recent ones
  std::map<std::string, Received> uploads_;
  Index parts_noted_ = 0;
  PauseMeter pause_meter_;
};

}  // namespace farsolve::scheduler
