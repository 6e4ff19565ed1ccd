#pragma once

#include <functional>
#include <optional>

#include "farsolve/paths.pb.h"
#include "job/coordinator/record/utilisation_meter.hpp"
#include "node/jobs/job_cache.hpp"
#include "node/jobs/required_data.hpp"

namespace farsolve::node {

// A worker that computes at under this much of its job's median pace is a straggler, as is one that pauses.
inline constexpr double kStragglerPace = 0.6;

struct WorkerView {
  // down, draining, straggling, busy or idle
  std::string_view state() const;

  Member member;
  std::optional<pb::Utilisation> utilisation;
};

struct ClusterView {
  std::string seen_by;
  control::Quorum quorum;
  std::vector<std::string> sites;
  std::vector<WorkerView> workers;
  std::optional<store::Protection> protection;  // unless nothing recent is known
  pb::Speeds speeds = {};
};

// What the dashboard and the metrics show. It asks the cluster only while somebody looks, and no more often
// for many than for one. Calls wait in a fiber for a second at most, and then make do with what was known
// before.
class Overview {
 public:
  static constexpr Seconds kInterval{1.5};

  Overview(Runtime& runtime, Rpc& rpc, control::Membership& members, RequiredData& required_data,
           UnfinishedJobs& unfinished, JobCache job_cache, std::function<pb::Speeds()> read_speeds);

  ClusterView cluster();
  // Without a quorum, the unfinished jobs are paused. Fails with unavailable if nothing recent is known.
  Result<std::shared_ptr<const JobListing>> jobs();

 private:
  struct Source {
    std::function<void()> read;
    std::optional<Instant> began = {};
    bool reading = false;
  };

  void freshen(std::initializer_list<Source*> sources);
  void read_utilisations();
  Result<std::shared_ptr<const JobListing>> paused_jobs(const Error& outage) const;

  Rpc& rpc_;
  control::Membership& members_;
  RequiredData& required_data_;
  UnfinishedJobs& unfinished_;
  JobCache job_cache_;

  std::shared_ptr<const JobListing> jobs_;
  std::optional<std::pair<Instant, store::Protection>> protection_;
  std::optional<std::pair<Instant, pb::Utilisations>> utilisations_;
  Source jobs_source_{[this] { jobs_ = job_cache_.read(); }};
  Source protection_source_;
  Source utilisations_source_{[this] { read_utilisations(); }};
  pb::Speeds speeds_;
  Source speeds_source_;
  Signal read_;
  Scope scope_;
};

}  // namespace farsolve::node
