#pragma once

#include <list>

#include "farsolve/patch.pb.h"
#include "store/store.hpp"

namespace farsolve::matrix {

// Returns once `ask` has succeeded with one of the holders, or has failed with all. The next is asked once
// the others have failed, or after `patience`.
void ask_in_turn(std::span<const Member> holders, Seconds patience,
                 const std::function<bool(const Address&)>& ask);

// A worker's end of the exchange that brings the entries of patches to the rows that they change. A part of a
// patch is read once by its holder, and each worker is sent only its own share of it.
class PatchReader {
 public:
  PatchReader(Runtime& runtime, Rpc& rpc, store::Store& store, const Directory& directory);

  Rpc& rpc() const { return rpc_; }
  store::Store& store() const { return store_; }
  const Directory& directory() const { return directory_; }
  // From the nearest of the holders that answers, or else through the store. Waits in a fiber, and throws
  // Failure.
  Buffer read(const pb::ReadPatchPart& request, std::vector<Member> holders);

 private:
  struct Loaded {
    store::BlockId id;
    Instant used_at;
    Buffer bytes = {};
    Semaphore turn{1};
  };

  Buffer load(const store::BlockId& id);
  Buffer read_here(const pb::ReadPatchPart& request);
  void forget_idle();

  Rpc& rpc_;
  store::Store& store_;
  const Directory& directory_;
  std::list<std::shared_ptr<Loaded>> loaded_;  // the latest first
  Semaphore loading_;
  Scope forgetting_;
  Rpc::Registration service_;
};

}  // namespace farsolve::matrix
