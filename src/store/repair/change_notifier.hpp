#pragma once

#include <map>
#include <set>

#include "store/local/local_store.hpp"
#include "store/remote/peers.hpp"

namespace farsolve::store {

// Tells the repair scanners of which buckets this worker has gained or lost pieces. A scanner can miss that,
// so a start or a loss also changes Member::disk_mark.
class ChangeNotifier {
 public:
  ChangeNotifier(Runtime& runtime, Peers& peers, LocalStore& local_store);

 private:
  [[noreturn]] void watch();
  // Tries until every repair scanner that it concerns has answered.
  void raise(const pb::StoreAlert& alert);
  // The buckets of which this worker has gained or lost pieces since the last call.
  std::set<std::string> take_changes();

  Peers& peers_;
  LocalStore& local_store_;
  std::map<std::string, Index> pieces_told_;
  const std::shared_ptr<std::set<std::string>> touched_ = local_store_.watch_buckets();
  Scope scope_;
};

}  // namespace farsolve::store
