#pragma once

#include <cstdint>
#include <memory>
#include <vector>

// How a process outlives work that crashes it, where nothing else would start it again. Only the process
// can tell its own crash from a kill or a power cut, so it also remembers what it was doing.
namespace farsolve {

struct Crash {
  std::uint64_t work = 0;
  std::int64_t epoch = 0;
  bool was_alone = false;  // the process had no other work
};

// Notes how this process was started. Without it, the others do nothing.
void allow_restarts();
// For a process that is meant to end. Call it on the loop.
void forbid_restarts();

// While the result lives, a crash starts the program afresh under the same process id. To the cluster that
// is a crash and a restart. Call it on the loop.
[[nodiscard]] std::shared_ptr<void> restart_after_crash(std::uint64_t work, std::int64_t epoch);
// The same between two pieces of work, where a crash is held against none.
[[nodiscard]] std::shared_ptr<void> restart_after_crash();

// The same for a process that is about to be killed for its memory. Returns if it has no work. Any thread.
void restart_for_memory();

// Of the latest few.
std::vector<Crash> crashes_during(std::uint64_t work);

}  // namespace farsolve
