#pragma once

#include "lab/plan.hpp"
#include "lab/process.hpp"

namespace farsolve::lab {

struct InitOptions {
  std::filesystem::path inventory;  // see docs/deploy.md
  std::filesystem::path folder;
  Words settings;      // KEY=VALUE
  bool renew = false;  // every node's key and certificate
  Index valid_days = kCertificateLife.count();
};

// Plans a cluster of separate machines, writes its files into the folder, and returns its nodes. If the
// folder has a cluster's files already, that cluster is kept, and gains a worker for each host that is new.
std::vector<NodeConfig> write_cluster_files(const InitOptions& options);

}  // namespace farsolve::lab
