#pragma once

#include "matrix/models/evaluator.hpp"
#include "matrix/models/model_files.hpp"
#include "matrix/models/row_cache.hpp"

namespace farsolve::matrix {

// One computed matrix on one worker: a process for each thread, as far as they fit in memory, and the
// checksum of every part that the worker has evaluated. Invariant: all that it has shown of a part, in calls
// that returned, had those bits. Calls wait in a fiber, and throw Failure.
class Model {
 public:
  Model(const ModelLauncher& launcher, ModelFiles& files, Disk& disk, const Member& self,
        pb::ComputedMatrix computed, Index n, Dtype dtype);

  // On a compute thread.
  void run(const std::function<void(Evaluator&)>& work);
  // Shows each of its tiles once, in order, on a compute thread.
  void scan(Index part, const TileVisitor& visit);
  const std::map<Index, std::uint64_t>& checksums() const { return checksums_; }
  // Of the processes that wait for their next call, as their trial has measured them.
  Bytes idle_bytes() const {
    return std::ssize(idle_) * std::clamp<Bytes>(computed_.process_bytes(), 0, 1024 * kGiB);
  }

 private:
  bool scan_cached(Index part, std::vector<Tile> tiles, const Buffer& place, const TileVisitor& visit);

  const ModelLauncher& launcher_;
  ModelFiles& files_;
  const pb::ComputedMatrix computed_;
  const Index n_;
  const Dtype dtype_;
  Semaphore threads_;
  std::vector<std::unique_ptr<Evaluator>> idle_;
  RowCache cache_;
  std::map<Index, bool> cached_;  // false while the part is being written
  std::map<Index, std::uint64_t> checksums_;
};

}  // namespace farsolve::matrix
