#pragma once

#include <filesystem>

#include "core/units.hpp"

namespace farsolve {

// The most memory that this process can get: the machine's, or the tightest limit of its cgroups (v1 or v2).
// /proc and /sys are looked for under `root`.
Bytes memory_limit(const std::filesystem::path& root = "/");

// How much the page cache could hold of this process's files, if it dropped all others, with some slack.
Bytes page_cache_size(const std::filesystem::path& root = "/");

}  // namespace farsolve
