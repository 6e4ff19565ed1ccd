#pragma once

#include "lab/plan.hpp"

namespace farsolve::lab {

struct Placement {
  std::string host;
  std::string node;
  std::string site;
};

// Plans a cluster of separate machines from an inventory file (see docs/deploy.md), writes its files into
// `folder`, and returns which nodes each host is to run.
std::vector<Placement> write_cluster_files(const std::filesystem::path& inventory,
                                           const std::filesystem::path& folder, const Settings& settings);

}  // namespace farsolve::lab
