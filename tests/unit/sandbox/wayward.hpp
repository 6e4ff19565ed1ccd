#pragma once

#include <filesystem>
#include <fstream>
#include <numeric>
#include <sstream>

#include "sandbox/model_process.hpp"

namespace farsolve::sandbox {

// `path` is from the folder of the test's own program.
inline std::string built_file(const std::string& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(std::filesystem::read_symlink("/proc/self/exe").parent_path() / path).rdbuf();
  return bytes.str();
}

// See tests/models/wayward.c.
inline std::shared_ptr<const ModelFiles> wayward(const std::string& data) {
  return ModelFiles::hold(built_file("wayward"), data).value();
}

inline std::vector<Index> first(Index count) {
  std::vector<Index> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

}  // namespace farsolve::sandbox
