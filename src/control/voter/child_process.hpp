#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::control {

// One of etcd's programs. It stays in our process group, and dies with the thread that started it.
class ChildProcess {
 public:
  enum class Output { logged, dropped };

  // Beside our own executable, else on PATH.
  static Result<std::filesystem::path> locate(const std::string& program);

  // Throws Failure.
  ChildProcess(std::vector<std::string> command, const std::filesystem::path& folder, Output output);
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();  // kills it

  bool running();
  void ask_to_end();
  // Waits in a fiber. Returns whether it has ended in that time, with success.
  bool succeeds_within(Seconds limit);

 private:
  pid_t id_ = 0;
  std::optional<int> ending_;
};

}  // namespace farsolve::control
