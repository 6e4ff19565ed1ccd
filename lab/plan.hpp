#pragma once

#include <chrono>
#include <map>

#include "core/config.hpp"
#include "lab/former_plan.hpp"

namespace farsolve::lab {

// Five of eight voters then span three of four sites, with one to spare when a site is lost.
inline constexpr int kVotersPerSite = 2;
// Safari refuses a server's certificate that holds for over 825 days, the backdated ones included.
inline constexpr std::chrono::days kCertificateLife{810};
inline constexpr char kAnyHost[] = "";  // of a former node whose machine has a new address

// Gives nodes their names, ports, folders and certificates, and writes their configuration. Nodes may share
// a host.
class Plan {
 public:
  // `earlier` are nodes that were planned before, voters first. `settings` are for new ones. A node that
  // is added at the host of a `former` one is that node, with its name, folder and settings. No other gets
  // that name.
  Plan(std::filesystem::path data_root, Settings settings, std::vector<NodeConfig> earlier = {},
       std::vector<FormerNode> former = {});

  // Every node's file lists all the voters, so they come first.
  void add_voter(const std::string& site, const std::string& host);
  void add_worker(const std::string& site, const std::string& host, const std::string& api_host);

  const std::vector<NodeConfig>& nodes() const { return nodes_; }
  // Writes FOLDER/nodes/NAME.toml for each node that has none from this plan yet, and FOLDER/client.toml.
  // Nodes without a certificate get one from the folder's authority. If it has none and no node has
  // a certificate, one is founded.
  void write(const std::filesystem::path& folder, std::chrono::days certificate_life = kCertificateLife);

 private:
  NodeConfig& add(Role role, const std::string& site, const std::string& host);
  NodeConfig& add_named(Role role, std::string name, const std::string& site);
  Address next_address(const std::string& host, int first_port);
  void note_as_taken(const Address& address);
  std::string new_name(Role role) const;
  void certify(const std::filesystem::path& folder, std::chrono::days life);

  std::filesystem::path data_root_;
  Settings settings_;
  std::vector<VoterConfig> voters_;
  std::vector<NodeConfig> nodes_;
  std::vector<FormerNode> absent_;
  Index counted_founding_workers_ = 0;
  std::size_t written_ = 0;
  std::map<std::pair<std::string, int>, int> ports_taken_;  // by host and first port
};

// Each assignment is KEY=VALUE.
Settings parse_settings(const std::vector<std::string>& assignments, Settings settings = {});
// Where other nodes reach it.
std::string host_of(const NodeConfig& node);
// The nodes of an earlier plan in `folder`, if any, in the order that they were planned in.
std::vector<NodeConfig> read_planned_nodes(const std::filesystem::path& folder);

std::filesystem::path node_config_file(const std::filesystem::path& folder, const std::string& node);
std::filesystem::path client_config_file(const std::filesystem::path& folder);

}  // namespace farsolve::lab
