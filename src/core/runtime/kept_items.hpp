#pragma once

#include <map>
#include <string>

#include "core/runtime/memory_ledger.hpp"

namespace farsolve {

// What a worker remembers of matrices, such as their cuts, charged to its ledger. An item is *pinned* while
// somebody holds it, and for a while after it was last found, since an upload holds nothing between its
// requests. Only the others give way. All together take a small part of the memory, or one item does.
class KeptItems {
 public:
  // Null if it has none. These are called in a fiber, and never wait.
  template <class T>
  std::shared_ptr<T> find(const std::string& key) {
    return std::static_pointer_cast<T>(find_any(key));
  }
  // In place of any with that key. If need be, those that nobody holds make room, the least recent first.
  template <class T>
  std::shared_ptr<T> add(MemoryLedger* ledger, const std::string& key, std::shared_ptr<T> item, Bytes size) {
    return add_any(ledger, key, item, size), item;
  }
  // Says whether the item may take so much more. That costs no pinned one its place.
  [[nodiscard]] bool grow(const std::string& key, const void* item, Bytes more);

 private:
  struct Kept;

  std::shared_ptr<void> find_any(const std::string& key);
  void add_any(MemoryLedger* ledger, const std::string& key, std::shared_ptr<void> item, Bytes size);
  bool make_room(MemoryLedger* ledger, Bytes more, bool spares_recent);

  std::map<std::string, std::shared_ptr<Kept>> kept_;
};

}  // namespace farsolve
