#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "lab/descriptor.hpp"

namespace farsolve::lab {

using Words = std::vector<std::string>;

std::filesystem::path this_program();
std::vector<int> allowed_cores();
// Confines this thread, and the threads and processes that it starts.
void confine_to(const std::vector<int>& cores);
[[noreturn]] void become(const Words& command);
// Runs a short command and returns what it printed.
std::string run(const Words& command);

struct Launch {
  Words command;
  std::filesystem::path log;           // appended to
  std::vector<int> cores;              // none is any
  std::filesystem::path cgroup_procs;  // to join, if any
  bool outlives_parent = false;
};

// Starts a process as the leader of a new session, with none of this process's open files.
pid_t spawn(const Launch& launch);

// A child and its descendants. The leader's id cannot be reused until it is reaped, and it is reaped only
// here, so a signal never hits a stranger.
class ProcessGroup {
 public:
  explicit ProcessGroup(const Launch& launch) : leader_(spawn(launch)) {}
  ProcessGroup(const ProcessGroup&) = delete;
  // Kills them all, and waits until they are gone.
  ~ProcessGroup();

  pid_t leader() const { return leader_; }
  void signal(int number) const;
  bool leader_ended() const;
  bool leader_stopped() const;

 private:
  pid_t leader_;
};

}  // namespace farsolve::lab
