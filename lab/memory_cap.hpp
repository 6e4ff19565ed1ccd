#pragma once

#include <filesystem>

#include "core/units.hpp"

namespace farsolve::lab {

// A cgroup whose processes the kernel kills if they need more than a limit. Files that they write to a
// tmpfs count too, so capped workers need their data on a real disk.
class MemoryCap {
 public:
  MemoryCap(const std::string& node, Bytes limit);
  MemoryCap(const MemoryCap&) = delete;
  ~MemoryCap();

  std::filesystem::path procs_file() const { return folder_ / "cgroup.procs"; }

 private:
  std::filesystem::path folder_;
};

}  // namespace farsolve::lab
