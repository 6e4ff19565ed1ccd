#include "clients/stand_in/memory_pools.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cmath>
#include <fstream>

#include "core/memory_limit.hpp"

namespace farsolve::stand_in {
namespace {

namespace fs = std::filesystem;

double figure_in(const char* file, std::string_view name, double otherwise) {
  std::ifstream lines(file);
  for (std::string word; lines >> word;) {
    if (Bytes kilobytes = 0; word == name && lines >> kilobytes) return double(kilobytes * kKiB);
  }
  return otherwise;
}

// The inode of the outermost cgroup with that limit, or 0. Slurm gives each task a group inside the job's.
ino_t group_with(Bytes limit) {
  std::ifstream groups("/proc/self/cgroup");
  std::string id, controllers, group;
  while (std::getline(groups, id, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    if (!controllers.empty() && controllers.find("memory") == std::string::npos) continue;
    fs::path folder = fs::path("/sys/fs/cgroup") / controllers;
    for (const fs::path& step : "." / fs::path(group).relative_path()) {
      folder /= step;
      for (const char* const file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
        Bytes stated = 0;
        struct stat status;
        if (std::ifstream(folder / file) >> stated && stated == limit && ::stat(folder.c_str(), &status) == 0)
          return status.st_ino;
      }
    }
  }
  return 0;
}

double key_of(const std::string& name) { return double(std::hash<std::string>()(name) >> 12); }

}  // namespace

std::array<MemoryPool, 2> memory_pools() {
  char host[256] = {};
  ::gethostname(host, sizeof host - 1);
  const Bytes limit = memory_limit();
  return {{{key_of(host), 0, figure_in("/proc/meminfo", "MemAvailable:", INFINITY)},
           {key_of(host + ('/' + std::to_string(group_with(limit)))),
            figure_in("/proc/self/status", "RssAnon:", 0), double(limit)}}};
}

}  // namespace farsolve::stand_in
