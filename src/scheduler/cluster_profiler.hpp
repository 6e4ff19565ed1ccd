#pragma once

#include <deque>
#include <optional>

#include "control/etcd/key_value.hpp"
#include "core/directory.hpp"
#include "core/runtime/fiber.hpp"
#include "core/runtime/rpc.hpp"
#include "scheduler/background.hpp"
#include "scheduler/cost_model.hpp"

namespace farsolve::scheduler {

// Measures the cluster for the cost model. One in every worker, and silent in those that are never asked.
// It sends no bulk between sites: the links' bandwidth is among what finished jobs teach it.
class ClusterProfiler {
 public:
  // `speed` is this worker's own.
  ClusterProfiler(Runtime& runtime, Rpc& rpc, const Directory& directory, control::KeyValue& etcd,
                  const Settings& settings, Speed speed);

  // What is known now, without the numbers of workers and sites. If that is old, measures in the background.
  Hardware hardware();
  // The same, but it waits in a fiber for what other workers have learnt, if it has never read that.
  Hardware informed_hardware();
  BackgroundMeter& meter() { return meter_; }
  Background background(control::JobTable& table);  // waits in a fiber
  // From a job that went smoothly. A dense one must also have had the cluster to itself, since its
  // corrections choose grids and widths. Waits in a fiber, and throws Failure.
  void learn_from(const pb::Job& job, bool was_alone);

 private:
  struct Reading {
    Speed speed;
    std::optional<Seconds> round_trip;
  };
  struct Stored {
    control::Revision revision;
    double worker_bytes_per_s;
  };

  void measure();
  std::optional<Seconds> time_call(const Member& worker, Bytes size, std::vector<Speed>& speeds);
  double bandwidth_to(const Member& neighbour);  // 0 if it does not answer
  void note_bandwidth(double bytes_per_s);
  void share_bandwidth();
  Stored read_corrections();
  void write_corrections(control::Revision seen);

  Runtime& runtime_;
  Rpc& rpc_;
  const Directory& directory_;
  control::KeyValue& etcd_;
  Hardware hardware_;
  BackgroundMeter meter_;
  bool informed_ = false;
  std::deque<Reading> readings_;  // the latest few
  double best_bytes_per_s_ = 0;
  Instant due_{};
  Seconds interval_;
  Rpc::Registration registration_;
  Scope scope_;
};

}  // namespace farsolve::scheduler
