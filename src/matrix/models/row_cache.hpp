#pragma once

#include <map>

#include "core/disk/disk.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::matrix {

// Room for the parts of a computed matrix that cost more to evaluate than to read. The system may page it
// out, so it takes no memory from a job. Parts stay once they are in: a pass would push each out before its
// next use.
class RowCache {
 public:
  // `memory` is the worker's.
  RowCache(Disk& disk, double ns_per_byte, Bytes memory);

  // The part's place, which is empty if there is none. It holds whatever was last written there. Waits in a
  // fiber.
  Buffer place_of(Index part, Bytes size);

 private:
  Disk& disk_;
  Bytes room_;     // that it may still take
  Buffer unused_;  // of the latest area
  Semaphore turn_{1};
  std::map<Index, Buffer> places_;
};

}  // namespace farsolve::matrix
