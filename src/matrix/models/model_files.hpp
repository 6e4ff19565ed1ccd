#pragma once

#include <map>
#include <set>

#include "store/store.hpp"

namespace farsolve::matrix {

// The largest file that a worker with so much memory can run.
Bytes largest_model_file(Bytes memory);
// What it has for all the processes of a model with such a file, if nothing else runs.
Bytes memory_for_processes(Bytes memory, Bytes file_size);
// A few processes of this size have room beside any job.
Bytes small_process(Bytes memory);

// The files of the models that this worker has run of late. All workers want one at the same moment, and the
// store has two copies. So they pass it along a tree in each site.
//
// Invariant: a file is counted, twice for its sealed copy, from before its fetch until its last reader has
// let go. The scheduler has made room for those of running jobs. Any other is a *guest*, and has only what
// the jobs leave, for itself and for its processes.
class ModelFiles {
  struct File;

 public:
  // For a file, and so much for a process.
  struct Room {
    std::shared_ptr<File> file;
    Bytes process = 0;
  };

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

  // For guests. None of these waits. Only the first throws Failure: if the file can never have room.
  void check(const pb::Blob& file) const;
  // Null if there is none now. With `only_small`, it takes none that a large guest could use.
  std::shared_ptr<const Room> take_room(const pb::Blob& file, Bytes process, bool only_small);
  bool fits_without_guests(const pb::Blob& file, Bytes process);
  // Whether it must be given back, for a job.
  bool is_in_the_way(const Room& room);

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

  enum class Fit { none, large, small };

  std::shared_ptr<File> entry_of(const pb::Blob& blob);
  Fit fit_of(const Room& room, bool beside_guests = true) const;
  bool is_crowded() const;
  bool free_something_idle();
  bool try_to_count(const Room& room);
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
  std::set<const Room*> rooms_;  // that guests have
  Scope tidying_, fetching_ahead_;
  Rpc::Registration service_, hints_;
};

}  // namespace farsolve::matrix
