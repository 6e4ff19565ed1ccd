#pragma once

#include <functional>
#include <list>

#include "core/units.hpp"

namespace farsolve {

// One budget for all that a worker's jobs keep only to save time, so that the sum does not grow with their
// number. It is used on the loop alone, and outlives its shares.
class SpareMemory {
 public:
  // What one cache has of it.
  class Share {
   public:
    // Without a budget, `most` is the only limit. `drop` frees all that the cache holds.
    Share(SpareMemory* budget, Bytes most, std::function<void()> drop);
    Share(const Share&) = delete;
    ~Share();

    Bytes room() const;
    bool take(Bytes size);  // all or nothing
    void give_back(Bytes size) { taken_ -= size; }
    // The cache is dropped, and takes nothing again.
    void close();

   private:
    friend SpareMemory;

    SpareMemory* const budget_;
    Bytes most_, taken_ = 0;
    const std::function<void()> drop_;
  };

  explicit SpareMemory(Bytes worker_memory);

  Bytes taken() const;
  // Closes the largest share. Says whether any held something.
  bool reclaim();

 private:
  const Bytes capacity_;
  std::list<Share*> shares_;
};

}  // namespace farsolve
