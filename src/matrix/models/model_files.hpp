#pragma once

#include <map>

#include "store/store.hpp"

namespace farsolve::matrix {

// The largest file that a worker with so much memory can run.
Bytes largest_model_file(Bytes memory);

// The files of the models that this worker has run of late. All workers want one at the same moment, and the
// store has two copies. So they pass it along a tree in each site.
//
// Invariant: a file is counted, twice for its sealed copy, from before its fetch until its last reader has
// let go. The scheduler has made room for those of running jobs. Any other is a *guest*, and has only what
// the jobs leave.
class ModelFiles {
 public:
  // What else takes the worker's memory. None of these waits.
  struct Neighbours {
    std::function<Bytes()> bytes;
    // Each frees something that is only cached, and says whether there was any.
    std::function<bool()> close_idle_model, drop_cached_factors;
  };

  ModelFiles(Runtime& runtime, Rpc& rpc, store::Store& store, const Directory& directory,
             Neighbours neighbours);

  // One that is the first to want it need not wait for the tree.
  enum class Route { tree, store };
  // Waits in a fiber, for room too, and throws Failure.
  Buffer get(const pb::Blob& file, Route route = Route::tree);
  // While the result lives, the file is a running job's.
  [[nodiscard]] std::shared_ptr<void> claim_for_job(const pb::Blob& file);
  // Frees what is idle, as far as memory is short. Never waits.
  void make_way();
  // Returns once the readers of this file must let go of it, for a job.
  void wait_until_in_the_way(const pb::Blob& file);

 private:
  struct File {
    bool is_of_job() const { return claims.use_count() > 1; }

    Bytes cost = 0;
    bool is_counted = false;
    // Readers share them, and may let go on any thread.
    const std::shared_ptr<Buffer> bytes = std::make_shared<Buffer>();
    const std::shared_ptr<char> claims = std::make_shared<char>();
    Instant wanted_at;
    Semaphore fetching{1};
  };

  std::shared_ptr<File> entry_of(const pb::Blob& blob);
  bool fits(const File& file) const;
  bool is_crowded() const;
  bool free_something_idle();
  bool try_to_count(File& file);
  Buffer get_if_room(const pb::Blob& blob);
  Buffer read(File& file, const pb::Blob& blob, Route route);
  Buffer fetch(const pb::Blob& file, Route route);
  Buffer fetch_from(const Address& worker, const pb::Blob& file);
  void forget_unwanted();
  static bool is_idle(const std::shared_ptr<File>& file);

  Rpc& rpc_;
  store::Store& store_;
  const Directory& directory_;
  const Neighbours neighbours_;
  std::map<std::string, std::shared_ptr<File>> files_;
  Scope tidying_, fetching_ahead_;
  Rpc::Registration service_, hints_;
};

}  // namespace farsolve::matrix
