#pragma once

#include <filesystem>

#include "core/units.hpp"

namespace farsolve {

// The most memory that this process can get: the machine's, or the tightest limit of its cgroups (v1 or v2).
// /proc and /sys are looked for under `root`.
Bytes memory_limit(const std::filesystem::path& root = "/");

}  // namespace farsolve
