#pragma once

#include <map>

#include "core/config.hpp"

namespace farsolve::lab {

// Five of eight voters then span three of four sites, with one to spare when a site is lost.
inline constexpr int kVotersPerSite = 2;

// Gives nodes their names, ports and folders, and writes their configuration. Nodes may share a host.
class Plan {
 public:
  Plan(std::filesystem::path data_root, Settings settings)
      : data_root_(std::move(data_root)), settings_(settings) {}

  // Every node's file lists all the voters, so they come first.
  const NodeConfig& add_voter(const std::string& site, const std::string& host);
  const NodeConfig& add_worker(const std::string& site, const std::string& host, const std::string& api_host);

  const std::vector<NodeConfig>& nodes() const { return nodes_; }
  // Writes FOLDER/nodes/NAME.toml for each node that has none from this plan yet, and FOLDER/client.toml.
  void write(const std::filesystem::path& folder);

 private:
  NodeConfig& add(Role role, const std::string& name, const std::string& site);
  Address next_address(const std::string& host, int first_port);

  std::filesystem::path data_root_;
  Settings settings_;
  std::vector<VoterConfig> voters_;
  std::vector<NodeConfig> nodes_;
  std::size_t written_ = 0;
  std::map<std::pair<std::string, int>, int> ports_taken_;  // by host and first port
};

std::filesystem::path node_config_file(const std::filesystem::path& folder, const std::string& node);
std::filesystem::path client_config_file(const std::filesystem::path& folder);

}  // namespace farsolve::lab
