#pragma once

#include <set>

#include "store/remote/peers.hpp"

namespace farsolve::store {

// Tells every worker of superseded blocks, many to a message.
class Eraser {
 public:
  Eraser(Runtime& runtime, Peers& peers);

  void erase(const BlockId& id);
  // Before a block is put again: makes sure that an earlier erase() from here cannot overtake it.
  void revoke(const BlockId& id);

 private:
  void send();

  Peers& peers_;
  std::set<BlockId> queued_;
  std::set<BlockId> underway_;
  Signal changed_;
  Scope scope_;
};

}  // namespace farsolve::store
