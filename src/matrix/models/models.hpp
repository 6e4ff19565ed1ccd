#pragma once

#include "matrix/models/guests.hpp"
#include "matrix/models/model.hpp"

namespace farsolve::matrix {

// A model's job fails for lack of memory only once so many workers have said so.
inline constexpr Index kWorkersToOutgrow = 2;

// Whether the worker is not known to be unable to run the model, or to give other bits than most.
bool may_run(const Member& worker, const pb::ComputedMatrix& computed);

// For how long to wait for a worker that runs a model. The program's limits are in CPU time.
Seconds longest_call(const Settings& settings);

// Has that worker try the model. The trial ends soon after this call does, however that ends.
Result<With<pb::ModelTrial>> ask_for_trial(Rpc& rpc, const Address& worker, pb::TryModel request,
                                           Seconds timeout);

// The models that one worker runs. One stays for a while after its job's epoch, for the next epoch or load
// case.
class Models {
 public:
  using Referee = std::function<void(const pb::ModelReport&)>;

  // Without a launcher it runs none.
  Models(Runtime& runtime, Rpc& rpc, Disk& disk, store::Store& store, const Directory& directory,
         const ModelLauncher* launcher);

  // For a running job. Never waits. Throws Failure.
  std::shared_ptr<Model> open(const pb::ComputedMatrix& computed, Index n, Dtype dtype);
  // For as long as the result lives, `referee` is given the reports of that epoch. It refuses one by a
  // Failure.
  [[nodiscard]] std::shared_ptr<void> hear_reports(Epoch epoch, Referee referee);

  // The jobs' tiles on this worker. Neither function waits.
  struct Tiles {
    std::function<Bytes()> bytes;        // at their planned peak
    std::function<bool()> drop_a_cache;  // says whether there was one
  };
  // For as long as the result lives, models take only the memory that those leave.
  [[nodiscard]] std::shared_ptr<void> share_memory_with(Tiles tiles);
  // Call it when their plans have grown. Never waits.
  void make_way() { files_.make_way(); }

 private:
  struct Kept {
    std::shared_ptr<Model> model;
    Instant used_at;
  };

  const ModelLauncher& launcher_for(const pb::ComputedMatrix& computed) const;
  With<pb::ModelTrial> try_out(const pb::TryModel& request);
  With<pb::ModelTrial> compute_rhs(const pb::ComputeRhs& request);
  std::shared_ptr<Model> find_or_make(const pb::ComputedMatrix& computed, Index n, Dtype dtype);
  pb::ModelTrial try_in_turn(const pb::TryModel& request, const std::string& user);
  pb::ModelTrial try_on_a_thread(const pb::TryModel& request, const Buffer& file,
                                 std::optional<Bytes> memory);
  void close_idle();
  ModelFiles::Neighbours neighbours_of_files();

  Disk& disk_;
  const Directory& directory_;
  const ModelLauncher* const launcher_;
  std::weak_ptr<Tiles> tiles_;
  std::map<std::string, Kept> models_;
  ModelFiles files_;
  Guests guests_;
  std::map<Epoch, Referee> referees_;
  // By the models' owner, and whether they are new.
  std::map<std::pair<std::string, bool>, std::weak_ptr<Semaphore>> trials_;
  Semaphore all_trials_;
  std::map<std::uint64_t, Index> unconfirmed_;  // by a trial's ticket: the intervals since it was last wanted
  Scope scope_;
  std::vector<Rpc::Registration> services_;
};

}  // namespace farsolve::matrix
