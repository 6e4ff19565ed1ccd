#pragma once

#include <set>
#include <string>

#include "core/disk/disk.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::store {

// Files of one page each, made while the disk has room. Writing over one takes none.
class SparePages {
 public:
  SparePages(Runtime& runtime, Disk& disk);

  // Moves one to `path`, if any is left. It is replaced as soon as there is room.
  bool take(const std::string& path, bool only_surplus);
  Bytes size() const { return std::ssize(ready_) * kPageSize; }
  // How many are left beyond half of them.
  Index surplus() const;

 private:
  Index wanted() const;
  void replenish();

  Disk& disk_;
  std::set<std::string> ready_;
  Signal taken_;
  Semaphore moving_{1};
  Scope scope_;
};

}  // namespace farsolve::store
