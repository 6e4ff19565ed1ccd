#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/local/local_store.hpp"
#include "store/remote/peers.hpp"

namespace farsolve::store {

// Tells the wardens when this worker has started, and when it has gained or lost pieces.
class Lookout {
 public:
  using HasSettled = std::function<bool(const Roster&)>;  // whether workers have stopped joining

  Lookout(Runtime& runtime, Peers& peers, Shelf& shelf, HasSettled has_settled);

  bool has_reported_start() const { return has_reported_start_; }

 private:
  [[noreturn]] void watch();
  // Tries until every warden that it concerns has answered.
  void raise(const pb::StoreAlert& alert);
  // The buckets of which this worker has gained or lost pieces since the last call.
  std::set<std::string> take_changes();

  Peers& peers_;
  Shelf& shelf_;
  const HasSettled has_settled_;
  std::map<std::string, Index> pieces_told_;
  bool has_reported_start_ = false;
  Scope scope_;
};

}  // namespace farsolve::store
