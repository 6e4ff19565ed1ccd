#include "lab/former_plan.hpp"

#include <algorithm>

#include "client/http/endpoints.hpp"
#include "core/address.hpp"
#include "core/api/token.hpp"

namespace farsolve::lab {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void reject(const fs::path& file, std::string_view reason) {
  throw Failure(error(Code::invalid,
                      "{}. Mend it or put a copy back: {} has the admin's token and the names "
                      "by which workers find their data",
                      reason, file.filename().string()));
}

// Or the admin would get a new token, which the cluster does not know. Early releases wrote none. A token can
// be damaged and keep its form, or be lost from a file that is still valid.
void check_token(const fs::path& file, const std::vector<NodeConfig>& nodes) {
  const auto login = client::read_login(file);
  if (!login) reject(file, login.error().message);
  if (!login->token.empty() && !is_token(login->token))
    reject(file, fmt::format("the token in {} is malformed", file.string()));
  const auto nodes_with = [&](const std::string& digest) {
    return std::ranges::count(nodes, digest, &NodeConfig::admin_token_sha256);
  };
  const std::string digest = to_hex(sha256(login->token));
  if (nodes_with("") == std::ssize(nodes) || nodes_with(digest) > 0) return;
  reject(file, fmt::format("{} lacks the token that the nodes' files have the digest of (to "
                           "change it, see docs/security.md)",
                           file.string()));
}

// Where the file is all that is left of a plan, one that was cut short would rename the workers that it
// lacks.
void check_is_whole(const fs::path& file, const FormerPlan& plan) {
  const auto endpoints = client::read_endpoints(file).value();
  for (const client::Endpoint& endpoint : endpoints) {
    if (split_address(endpoint.address) && std::ranges::count(plan.nodes, endpoint.name, &FormerNode::name))
      continue;
    reject(file, fmt::format("the endpoint {} in {} needs a host, a port, and the name of a node in its plan",
                             endpoint.address, file.string()));
  }
}

FormerNode node_in(toml::node_view<const toml::node> table, const fs::path& file) {
  const auto text = [&](const char* key) {
    if (!table[key].is_string()) reject(file, fmt::format("a node in {} lacks its {}", file.string(), key));
    return table[key].ref<std::string>();
  };
  FormerNode node{text("role") == "voter" ? Role::voter : Role::worker, text("name"), text("host"),
                  text("data_dir")};
  if (!table["settings"].is_array()) reject(file, fmt::format("{} lacks its settings", node.name));
  for (const toml::node& assignment : *table["settings"].as_array()) {
    if (const Status set = apply_setting(node.settings, assignment.value_or("")); !set)
      reject(file, set.error().message);
  }
  return node;
}

// Of a file without the table kPlanKey, which has only the workers' names.
FormerPlan plan_by_endpoints(const fs::path& file, const toml::table& document,
                             const std::vector<NodeConfig>& present, const fs::path& data_root) {
  const auto endpoints = client::read_endpoints(file).value();
  if (present.empty()) {
    throw Failure(
        error(Code::invalid,
              "{} does not have the nodes' data folders and settings. Run `farsolve init` on the old "
              "folder, with its inventory unchanged, and copy client.toml again",
              file.string()));
  }
  FormerPlan plan{.counted_founding_workers = std::ssize(endpoints) / 2 + 1};
  const auto add = [&](const std::string& name, const std::string& host) {
    plan.nodes.push_back({Role::worker, name, host, data_root / name, present.front().settings});
  };
  for (const client::Endpoint& endpoint : endpoints) {
    if (const auto address = split_address(endpoint.address); address && endpoint.name != endpoint.address)
      add(endpoint.name, address->host);
  }
  if (const toml::array* absent = document["absent_workers"].as_array()) {
    for (const toml::node& node : *absent)
      add(toml::node_view(node)["name"].value_or(""), toml::node_view(node)["host"].value_or(""));
  }
  return plan;
}

}  // namespace

toml::table to_table(const FormerPlan& plan) {
  toml::array nodes;
  for (const FormerNode& node : plan.nodes) {
    toml::array settings;
    for (const std::string& assignment : assignments_of(node.settings)) settings.push_back(assignment);
    nodes.push_back(toml::table{{"role", node.role == Role::voter ? "voter" : "worker"},
                                {"name", node.name},
                                {"host", node.host},
                                {"data_dir", node.data_dir.string()},
                                {"settings", settings}});
  }
  return toml::table{{"counted_founding_workers", plan.counted_founding_workers}, {"nodes", nodes}};
}

FormerPlan read_former_plan(const fs::path& file, const std::vector<NodeConfig>& present,
                            const fs::path& data_root) {
  if (!exists(file))
    return {.counted_founding_workers = std::ranges::count(present, Role::worker, &NodeConfig::role) / 2 + 1};
  check_token(file, present);
  if (const auto endpoints = client::read_endpoints(file); !endpoints)
    reject(file, endpoints.error().message);
  const toml::table document = toml::parse_file(file.string());
  if (!document.contains(kPlanKey)) return plan_by_endpoints(file, document, present, data_root);
  const toml::array* nodes = document[kPlanKey]["nodes"].as_array();
  const auto counted = document[kPlanKey]["counted_founding_workers"].value_exact<Index>();
  if (!nodes || !counted) reject(file, fmt::format("the plan in {} is incomplete", file.string()));
  FormerPlan plan{.counted_founding_workers = *counted};
  for (const toml::node& node : *nodes) plan.nodes.push_back(node_in(toml::node_view(node), file));
  if (present.empty()) check_is_whole(file, plan);
  return plan;
}

}  // namespace farsolve::lab
