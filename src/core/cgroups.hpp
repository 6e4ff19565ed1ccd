#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "core/units.hpp"

// The control groups of this process, of version 1 or 2. /proc and /sys are looked for under `root`.
namespace farsolve {

// The folders of all that bind it for a controller, such as "memory": its own groups, and their ancestors.
// In a container only the top one may exist.
std::vector<std::filesystem::path> cgroup_folders(std::string_view controller,
                                                  const std::filesystem::path& root);

// The cores that their tightest quota of CPU time would keep busy, rounded up.
std::optional<Index> cores_by_quota(const std::filesystem::path& root = "/");

}  // namespace farsolve
