#include "lab/plan.hpp"

#include <toml++/toml.h>

#include <sstream>

#include "lab/process.hpp"

namespace farsolve::lab {
namespace {

// All below any system's range for outgoing connections, so that a restarted node finds its ports free.
constexpr int kWorkerPorts = 11000, kApiPorts = 12000, kEtcdClientPorts = 13000, kEtcdPeerPorts = 14000;
constexpr int kPortsPerKind = 1000;

std::string client_toml(const std::vector<NodeConfig>& nodes) {
  toml::array endpoints;
  for (const NodeConfig& node : nodes) {
    if (node.role != Role::worker) continue;
    endpoints.push_back(toml::table{{"name", node.name}, {"site", node.site}, {"address", node.api_address}});
  }
  std::ostringstream text;
  text << toml::table{{"endpoints", endpoints}} << '\n';
  return text.str();
}

// Clients may be reading the old one.
void replace_file(const std::filesystem::path& file, std::string_view text) {
  const std::filesystem::path draft = file.string() + ".new";
  write_file(draft, text);
  rename(draft, file);
}

}  // namespace

Address Plan::next_address(const std::string& host, int first_port) {
  const int taken = ports_taken_[{host, first_port}]++;
  if (taken >= kPortsPerKind) throw Failure(error(Code::invalid, "{} has too many nodes", host));
  return fmt::format("{}:{}", host, first_port + taken);
}

NodeConfig& Plan::add(Role role, const std::string& name, const std::string& site) {
  return nodes_.emplace_back(
      NodeConfig{.name = name, .site = site, .role = role, .data_dir = data_root_ / name});
}

const NodeConfig& Plan::add_voter(const std::string& site, const std::string& host) {
  require(nodes_.size() == voters_.size() && written_ == 0, "voters are planned first");
  const std::string name = fmt::format("voter{}", voters_.size() + 1);
  voters_.push_back({name, site, next_address(host, kEtcdClientPorts), next_address(host, kEtcdPeerPorts)});
  return add(Role::voter, name, site);
}

const NodeConfig& Plan::add_worker(const std::string& site, const std::string& host,
                                   const std::string& api_host) {
  NodeConfig& worker = add(Role::worker, fmt::format("worker{}", nodes_.size() - voters_.size() + 1), site);
  worker.address = next_address(host, kWorkerPorts);
  worker.api_address = next_address(api_host, kApiPorts);
  return worker;
}

void Plan::write(const std::filesystem::path& folder) {
  if (settings_.founding_workers == 0)
    settings_.founding_workers = Index(nodes_.size() - voters_.size()) / 2 + 1;
  for (; written_ < nodes_.size(); ++written_) {
    NodeConfig& node = nodes_[written_];
    node.voters = voters_;
    node.settings = settings_;
    const std::filesystem::path file = node_config_file(folder, node.name);
    create_directories(file.parent_path());
    replace_file(file, to_toml(node));
  }
  replace_file(client_config_file(folder), client_toml(nodes_));
}

std::filesystem::path node_config_file(const std::filesystem::path& folder, const std::string& node) {
  return folder / "nodes" / (node + ".toml");
}

std::filesystem::path client_config_file(const std::filesystem::path& folder) {
  return folder / "client.toml";
}

}  // namespace farsolve::lab
