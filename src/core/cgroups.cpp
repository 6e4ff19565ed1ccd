#include "core/cgroups.hpp"

#include <algorithm>
#include <fstream>

namespace farsolve {

namespace fs = std::filesystem;

std::vector<fs::path> cgroup_folders(std::string_view controller, const fs::path& root) {
  std::vector<fs::path> folders;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string id, controllers, group;
  while (std::getline(groups, id, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    const bool is_listed =
        ("," + controllers + ",").find("," + std::string(controller) + ",") != std::string::npos;
    if (!controllers.empty() && !is_listed) continue;
    folders.push_back(root / "sys/fs/cgroup" / controllers);
    for (const fs::path& step : fs::path(group).relative_path()) folders.push_back(folders.back() / step);
  }
  return folders;
}

// Without a quota, the files say "max" or -1.
std::optional<Index> cores_by_quota(const fs::path& root) {
  std::optional<Index> cores;
  for (const fs::path& folder : cgroup_folders("cpu", root)) {
    Index quota = 0, period = 0;
    if (!(std::ifstream(folder / "cpu.max") >> quota >> period)) {
      std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
      std::ifstream(folder / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) cores = std::min(cores.value_or(quota), ceil_div(quota, period));
  }
  return cores;
}

}  // namespace farsolve
