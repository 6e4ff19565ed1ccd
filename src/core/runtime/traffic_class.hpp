#pragma once

#include <cstdint>

#include "core/units.hpp"

namespace farsolve {

// What a piece of work is for. On links, cores and disks each class yields to those before it, but keeps a
// least share. The class belongs to a fiber, and travels with its requests to their handlers and replies.
//
// Whatever an answer, an acknowledgement or a checkpoint waits for is in the solves' class.
enum class TrafficClass : std::uint8_t {
  control,  // who is alive, and who decides
  solve,    // also all that has not been given a class
  upload,   // and second copies
  upkeep,   // parity that nobody waits for, saved factors, repair
};

inline bool yields(TrafficClass traffic_class) { return traffic_class > TrafficClass::solve; }

// The calling fiber's. Outside fibers it is `solve`.
TrafficClass traffic_class();

// For a limit on how long a transfer may take in the calling fiber's class.
inline Seconds patience(Seconds of_a_solve) { return (yields(traffic_class()) ? 10 : 1) * of_a_solve; }

// While it lives, the calling fiber is in that class. So are the fibers of each Scope() that it makes.
class InClass {
 public:
  explicit InClass(TrafficClass traffic_class);
  InClass(const InClass&) = delete;
  ~InClass();

 private:
  const TrafficClass before_;
};

}  // namespace farsolve
