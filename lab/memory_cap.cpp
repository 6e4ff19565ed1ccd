#include "lab/memory_cap.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <sstream>

#include "core/error.hpp"
#include "lab/descriptor.hpp"

namespace farsolve::lab {
namespace {

namespace fs = std::filesystem;

struct Hierarchy {
  fs::path parent;
  const char* limit_file;
};

Hierarchy memory_hierarchy() {
  std::istringstream lines(read_file("/proc/self/cgroup"));
  for (std::string line; std::getline(lines, line);) {
    const std::string own = line.substr(line.find('/') + 1);
    if (line.find(":memory:") != std::string::npos) {
      return {fs::path("/sys/fs/cgroup/memory") / own, "memory.limit_in_bytes"};
    }
    // In version 2, which is listed last, a cgroup with processes cannot have limited children.
    if (line.starts_with("0::")) return {("/sys/fs/cgroup" / fs::path(own)).parent_path(), "memory.max"};
  }
  throw Failure(error(Code::failed, "this kernel has no memory cgroups"));
}

void remove_those_of_crashed_clusters(const fs::path& parent) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(parent, ignored)) {
    int keeper = 0;
    const bool ours = std::sscanf(entry.path().filename().c_str(), "farsolve-%d-", &keeper) == 1;
    if (ours && !fs::exists(fmt::format("/proc/{}", keeper))) rmdir(entry.path().c_str());
  }
}

}  // namespace

MemoryCap::MemoryCap(const std::string& node, Bytes limit) {
  const Hierarchy hierarchy = memory_hierarchy();
  remove_those_of_crashed_clusters(hierarchy.parent);
  folder_ = hierarchy.parent / fmt::format("farsolve-{}-{}", getpid(), node);
  checked(mkdir(folder_.c_str(), 0755), "make a memory cgroup");
  const Status limited = capture([&] {
    read_file(folder_ / hierarchy.limit_file);  // a plain folder would let us create it
    write_file(folder_ / hierarchy.limit_file, std::to_string(limit));
  });
  if (!limited) rmdir(folder_.c_str());
  limited.value();
}

MemoryCap::~MemoryCap() { rmdir(folder_.c_str()); }

}  // namespace farsolve::lab
