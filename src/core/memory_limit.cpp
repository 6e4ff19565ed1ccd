#include "core/memory_limit.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>

#include "core/cgroups.hpp"

namespace farsolve {
namespace {

namespace fs = std::filesystem;

constexpr Bytes kUnlimited = std::numeric_limits<Bytes>::max();

// The file may be missing, or say "max".
Bytes limit_in(const fs::path& file) {
  Bytes limit = 0;
  return std::ifstream(file) >> limit && limit > 0 ? limit : kUnlimited;
}

Bytes limit_of(const fs::path& group) {
  return std::min({limit_in(group / "memory.max"), limit_in(group / "memory.high"),
                   limit_in(group / "memory.limit_in_bytes")});
}

// In a file of lines such as "MemFree: 123 kB" or "anon 123". Zero if it is not there.
Index figure_in(const fs::path& file, std::string_view name) {
  std::ifstream lines(file);
  std::string word;
  while (lines >> word && word != name) continue;
  Index figure = 0;
  lines >> figure;
  return figure;
}

// What all its processes hold that the kernel cannot drop, in version 2's words or in version 1's.
Bytes held_in(const fs::path& group) {
  const auto figure = [&](std::string_view name) { return figure_in(group / "memory.stat", name); };
  return std::max(figure("anon") + figure("shmem"), figure("total_rss") + figure("total_shmem"));
}

}  // namespace

Bytes page_cache_size(const fs::path& root) {
  constexpr Bytes kSlack = 128 * kMiB;  // for programs and logs
  const Bytes own = figure_in(root / "proc/self/status", "RssAnon:") * kKiB;
  Bytes room = figure_in(root / "proc/meminfo", "MemAvailable:") * kKiB;
  for (const fs::path& group : cgroup_folders("memory", root)) {
    if (const Bytes limit = limit_of(group); limit < kUnlimited)
      room = std::min(room, limit - std::max(own, held_in(group)));
  }
  return room - kSlack;
}

Bytes memory_limit(const fs::path& root) {
  Bytes limit = Bytes(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const fs::path& group : cgroup_folders("memory", root)) limit = std::min(limit, limit_of(group));
  return limit;
}

}  // namespace farsolve
