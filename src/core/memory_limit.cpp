#include "core/memory_limit.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>

namespace farsolve {
namespace {

namespace fs = std::filesystem;

constexpr Bytes kUnlimited = std::numeric_limits<Bytes>::max();

// The file may be missing, or say "max".
Bytes limit_in(const fs::path& file) {
  Bytes limit = 0;
  return std::ifstream(file) >> limit && limit > 0 ? limit : kUnlimited;
}

// A group is bound by its ancestors too. In a container only the top of the path may be visible.
Bytes tightest(fs::path folder, const fs::path& group, std::string_view file) {
  Bytes limit = limit_in(folder / file);
  for (const fs::path& step : group.relative_path())
    limit = std::min(limit, limit_in((folder /= step) / file));
  return limit;
}

// In a file of lines such as "MemFree: 123 kB". Zero if it is not there.
Bytes figure_in(const fs::path& file, std::string_view name) {
  std::ifstream lines(file);
  std::string word;
  while (lines >> word && word != name) continue;
  Bytes kilobytes = 0;
  lines >> kilobytes;
  return kilobytes * kKiB;
}

}  // namespace

Bytes page_cache_size(const fs::path& root) {
  constexpr Bytes kSlack = 128 * kMiB;  // for programs and logs
  const Bytes in_group = memory_limit(root) - figure_in(root / "proc/self/status", "RssAnon:");
  return std::min(figure_in(root / "proc/meminfo", "MemAvailable:"), in_group) - kSlack;
}

Bytes memory_limit(const fs::path& root) {
  Bytes limit = Bytes(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  const fs::path mount = root / "sys/fs/cgroup";
  std::ifstream groups(root / "proc/self/cgroup");
  std::string id, controllers, group;
  while (std::getline(groups, id, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    if (controllers.empty()) {
      limit = std::min({limit, tightest(mount, group, "memory.max"), tightest(mount, group, "memory.high")});
    } else if (controllers.find("memory") != std::string::npos) {
      limit = std::min(limit, tightest(mount / controllers, group, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

}  // namespace farsolve
