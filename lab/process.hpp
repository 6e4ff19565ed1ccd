#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

// The lab drives the operating system, where nearly any call can fail and none can be carried on from. So
// its functions throw Failure, which each command captures once.
namespace farsolve::lab {

using Words = std::vector<std::string>;

// Returns the result of a system call, or throws "cannot <what>" with errno's reason.
int checked(long result, std::string_view what);

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept { return std::swap(number_, other.number_), *this; }
  ~Descriptor();

  int get() const { return number_; }
  // The name by which other processes can open it.
  std::filesystem::path path() const;
  std::string read_to_end() const;

 private:
  int number_;
};

Descriptor open_file(const std::filesystem::path& file, int flags);
std::string read_file(const std::filesystem::path& file);
void write_file(const std::filesystem::path& file, std::string_view text);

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
