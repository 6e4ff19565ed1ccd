#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/local/local_store.hpp"
#include "store/remote/peers.hpp"

namespace farsolve::store {

// Tells the repair scanners when this worker has started, and when it has gained or lost pieces.
class ChangeNotifier {
 public:
  using HasSettled = std::function<bool(const ClusterMap&)>;  // whether workers have stopped joining

  ChangeNotifier(Runtime& runtime, Peers& peers, LocalStore& local_store, HasSettled has_settled);

  bool has_reported_start() const { return has_reported_start_; }

 private:
  [[noreturn]] void watch();
  // Tries until every repair scanner that it concerns has answered.
  void raise(const pb::StoreAlert& alert);
  // The buckets of which this worker has gained or lost pieces since the last call.
  std::set<std::string> take_changes();

  Peers& peers_;
  LocalStore& local_store_;
  const HasSettled has_settled_;
  std::map<std::string, Index> pieces_told_;
  bool has_reported_start_ = false;
  Scope scope_;
};

}  // namespace farsolve::store
