#pragma once

#include <string>
#include <vector>

#include "job/protocol/services.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {

// What one worker did for one job, and when. It is bounded: a very long job loses its end.
class Timeline {
 public:
  Timeline(Runtime& runtime, std::string job_id) : runtime_(runtime), job_id_(std::move(job_id)) {}

  double clock_s() const { return runtime_.cluster_time_s(); }
  // From `start_s` until now. Follows on from the track's last span if that is of the same thing.
  void add(wire::Span::Track track, std::string_view name, Index step, double start_s);
  void count_transfer(Bytes sent, Bytes received);

  const std::string& job_id() const { return job_id_; }
  const wire::Timeline& recorded() const { return recorded_; }

 private:
  Runtime& runtime_;
  const std::string job_id_;
  wire::Timeline recorded_;
};

inline constexpr Index kSampledWorkers = 32;

// The timelines that live workers still have of a job; of a sample, if they are more.
std::vector<wire::Timeline> collect_timelines(const Services& services, const std::string& job_id,
                                              Index most_workers = kSampledWorkers);

}  // namespace farsolve::job
