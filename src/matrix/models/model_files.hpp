#pragma once

#include <map>

#include "store/store.hpp"

namespace farsolve::matrix {

// The files of the models that this worker has run of late. All workers want one at the same moment, and the
// store has two copies. So they pass it along a tree in each site.
class ModelFiles {
 public:
  ModelFiles(Runtime& runtime, Rpc& rpc, store::Store& store, const Directory& directory);

  // One that is the first to want it need not wait for the tree.
  enum class Route { tree, store };
  // Waits in a fiber, and throws Failure.
  Buffer get(const pb::Blob& file, Route route = Route::tree);

 private:
  struct File {
    Buffer bytes;
    Instant wanted_at;
    Semaphore fetching{1};
  };

  Buffer fetch(const pb::Blob& file, Route route);
  Buffer fetch_from(const Address& worker, const pb::Blob& file);
  void forget_unwanted();

  Rpc& rpc_;
  store::Store& store_;
  const Directory& directory_;
  std::map<std::string, std::shared_ptr<File>> files_;
  Scope tidying_, fetching_ahead_;
  Rpc::Registration service_, hints_;
};

}  // namespace farsolve::matrix
