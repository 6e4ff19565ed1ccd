#pragma once

#include <set>

#include "store/remote/peers.hpp"

// Hints to every worker that a bucket's retention has changed.
namespace farsolve::store {

// Those of one turn of the loop travel as one message, since each costs a message for every worker.
class HintSender {
 public:
  HintSender(Runtime& runtime, Peers& peers) : peers_(peers), scope_(runtime) {}

  // Never waits.
  void add(const std::string& bucket);

 private:
  void send();

  Peers& peers_;
  std::set<std::string> unsent_;
  Scope scope_;
};

[[nodiscard]] Rpc::Registration listen_for_hints(Rpc& rpc,
                                                 const std::function<void(const std::string& bucket)>& hear);

}  // namespace farsolve::store
