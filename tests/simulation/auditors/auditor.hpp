#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "job/worker/dense/factors.hpp"
#include "tests/simulation/auditors/low_rank_auditor.hpp"
#include "tests/simulation/auditors/pass_auditor.hpp"
#include "tests/simulation/auditors/replay.hpp"
#include "tests/simulation/cluster.hpp"
#include "tests/simulation/completeness_auditor.hpp"

namespace farsolve::simulation {

// Looks inside the cluster: at every write to the job table, and at every worker's log and tiles many
// times a second. Nothing may ever mix steps, or two histories of pivot decisions.
class Auditor {
 public:
  Auditor(Cluster& cluster, const Scenario& scenario);

  // Call it after every write to etcd that takes effect.
  void on_write(const Address& writer, const control::Entry& entry);
  void on_event(const Event& event);
  void check_result(const std::string& job_id, const System& system, const Buffer& x) const;
  const LowRankAuditor& low_rank() const { return low_rank_; }
  [[noreturn]] void watch_workers();

 private:
  using FactorsId = std::uint64_t;
  using History = std::vector<Index>;  // the winners of all steps, end to end
  template <numeric::Entry E>
  using Replays = std::map<FactorsId, Replay<E>>;
  // A tile is judged again whenever any of these changes.
  using TileVersion = std::tuple<Epoch, Index, Index, const void*, std::uint64_t>;

  void check_change(const Address& writer, const pb::Job& before, const pb::Job& after) const;
  void check_checkpoint(const pb::Job& job);
  void check_agreement(Epoch epoch, FactorsId factors, std::span<const Index> winners,
                       std::string_view whose);
  void note_unlogged_attempt(const std::string& worker, const job::Factors& factors);
  void check_factors(const std::string& worker, const job::Factors& factors, Epoch epoch);
  template <numeric::Entry E>
  void check_tile(const std::string& worker, const job::Factors& factors, const lu::Tile& tile);
  template <numeric::Entry E>
  Replay<E>& input_of(const job::Factors& factors);

  Cluster& cluster_;
  const Scenario& scenario_;
  LowRankAuditor low_rank_;
  PassAuditor passes_;
  CompletenessAuditor completeness_;
  Index etcd_rebuilds_ = 0;
  std::map<std::string, pb::Job> jobs_;
  std::map<std::pair<std::string, FactorsId>, History> checkpoints_;  // by job and attempt
  std::map<std::pair<Epoch, FactorsId>, History> histories_;
  struct Factored {
    const System* system;
    const codec::Cut* cut;  // a dense attempt numbers its rows as they are stored
  };
  std::map<FactorsId, Factored> systems_;
  std::map<std::pair<std::string, std::string>, Factored> lone_systems_;  // by worker and matrix
  std::tuple<Replays<double>, Replays<numeric::Complex>> replays_;
  std::map<std::pair<std::string, FactorsId>, std::map<lu::TileId, TileVersion>> judged_;  // by worker
};

}  // namespace farsolve::simulation
