#pragma once

#include "matrix/models/model.hpp"

namespace farsolve::matrix {

// Whether the worker is not known to be unable to run the model, or to give other bits than most.
bool may_run(const Member& worker, const pb::ComputedMatrix& computed);

// For how long to wait for a worker that runs a model. The program's limits are in CPU time.
Seconds longest_call(const Settings& settings);

// The models that one worker runs. One stays for a while after its job's epoch, for the next epoch or load
// case.
class Models {
 public:
  using Referee = std::function<void(const pb::ModelReport&)>;

  // Without a launcher it runs none.
  Models(Runtime& runtime, Rpc& rpc, Disk& disk, store::Store& store, const Directory& directory,
         const ModelLauncher* launcher);

  // Never waits. Throws Failure.
  std::shared_ptr<Model> open(const pb::ComputedMatrix& computed, Index n, Dtype dtype);
  // For as long as the result lives, `referee` is given the reports of that epoch. It refuses one by a
  // Failure.
  [[nodiscard]] std::shared_ptr<void> hear_reports(Epoch epoch, Referee referee);

 private:
  struct Kept {
    std::shared_ptr<Model> model;
    Instant used_at;
  };

  const ModelLauncher& launcher_for(const pb::ComputedMatrix& computed) const;
  With<pb::ModelTrial> try_out(const pb::TryModel& request);
  With<pb::ModelTrial> compute_rhs(const pb::ComputeRhs& request);
  void close_idle();

  Disk& disk_;
  const Directory& directory_;
  const ModelLauncher* const launcher_;
  ModelFiles files_;
  std::map<std::string, Kept> models_;
  std::map<Epoch, Referee> referees_;
  std::map<std::string, std::weak_ptr<Semaphore>> trials_;  // by the models' owner
  Semaphore all_trials_;
  Scope scope_;
  std::vector<Rpc::Registration> services_;
};

}  // namespace farsolve::matrix
