#pragma once

#include <map>

#include "tests/simulation/cluster.hpp"

namespace farsolve::simulation {

// One matrix and its load cases on many workers, sent as a real client sends them, with their times in the
// simulation's clock and their messages counted. All calls wait in a fiber of the cluster's world.
class TeamJobs {
 public:
  struct Outcome {
    pb::Job job;
    Seconds acknowledged, answered;         // from the commit's start; the first only if that acknowledges
    std::map<std::string, Index> requests;  // between workers until the answer, by type
  };

  static Scenario scenario(Seed seed, Index workers);
  TeamJobs(Cluster& cluster, const System& system);

  // Both check x. The first returns once its job is acknowledged too.
  Outcome solve();
  Outcome load_case();
  // The worker that the client talks to.
  const world::Node& entrance() const { return *cluster_.workers()[1]; }
  pb::JobOptions options;  // of the matrix's job
  // Hears of every request and reply between workers.
  std::function<void(const Event&, const std::string& type)> watcher;

 private:
  Outcome follow(const std::string& id, const System& system,
                 const std::function<Result<pb::Job>(node::Worker&)>& commit);
  void count(const Event& event);

  Cluster& cluster_;
  const System& system_;
  Random rng_{1};
  Index load_cases_ = 0;
  std::map<std::string, Index> requests_;
};

}  // namespace farsolve::simulation
