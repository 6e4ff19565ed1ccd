#pragma once

#include <toml++/toml.h>

#include "core/config.hpp"

// What `init` notes of its plan in the admin's client.toml, so that planning anew parts no node from its data
// or its settings. Every problem is a thrown Failure.
namespace farsolve::lab {

inline constexpr char kPlanKey[] = "plan";

struct FormerNode {
  Role role;
  std::string name, host;
  std::filesystem::path data_dir;
  Settings settings;
};

struct FormerPlan {
  std::vector<FormerNode> nodes;       // all that were ever planned, the latest plan's first
  Index counted_founding_workers = 0;  // any other value was the operator's choice
};

toml::table to_table(const FormerPlan& plan);

// `present` are the nodes whose files are in the folder, and `data_root` is the inventory's `data_dir`.
FormerPlan read_former_plan(const std::filesystem::path& client_file, const std::vector<NodeConfig>& present,
                            const std::filesystem::path& data_root);

}  // namespace farsolve::lab
