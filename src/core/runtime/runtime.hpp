#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>

#include "core/units.hpp"

namespace farsolve {

struct JobLog;

enum class Lane {
  compute,  // the worker's configured threads: kernels only
  step,     // as many again, for the milliseconds of arithmetic in a step of refinement, which wait for no
            // kernel
  io,       // a few threads for calls that block, and for hashing and coding blocks
};

// The seam for time and threads. All of a node's logic runs on one loop, so it needs no locks, and
// a simulation can replay it from a seed. Only post() may be called from other threads.
class Runtime {
 public:
  using Callback = std::function<void()>;
  using Timer = std::uint64_t;

  virtual ~Runtime() = default;

  virtual Instant now() const = 0;
  // For display only: clocks may be skewed, so no decision rests on it.
  virtual double unix_time_s() const = 0;
  // The same, corrected to agree with the other workers (control/membership/cluster_clock.hpp). Job records
  // use it.
  double cluster_time_s() const { return unix_time_s() + clock_correction_.count(); }
  Seconds clock_correction() const { return clock_correction_; }
  void correct_clock(Seconds correction) { clock_correction_ = correction; }
  // A time that has surely come. Whatever is erased or given up for its age goes by this.
  double confirmed_time_s() const { return std::min(cluster_time_s(), vouched_until_s_); }
  void vouch_for_time(double until_s) { vouched_until_s_ = until_s; }

  virtual std::uint64_t random() = 0;
  double random_fraction() { return double(random() >> 11) * 0x1p-53; }  // uniform in [0, 1)

  virtual void post(Callback callback) = 0;
  virtual Timer after(Seconds delay, Callback callback) = 0;
  virtual void cancel(Timer timer) = 0;

  // Runs `work` on one of the lane's threads, then `done` on the loop. It is in the caller's TrafficClass.
  virtual void offload(Lane lane, Callback work, Callback done) = 0;

  // If set, it is given every line that this node's fibers write to a JobLog. The level is spdlog's.
  std::function<void(const JobLog&, int level, const std::string& message)> on_job_log;

 private:
  Seconds clock_correction_{0};
  double vouched_until_s_ = std::numeric_limits<double>::infinity();
};

}  // namespace farsolve
