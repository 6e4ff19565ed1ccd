#include "lab/plan.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <span>
#include <sstream>

#include "client/http/endpoints.hpp"
#include "core/address.hpp"
#include "core/api/token.hpp"
#include "lab/descriptor.hpp"
#include "net/tls/authority.hpp"

namespace farsolve::lab {
namespace {

namespace fs = std::filesystem;

// All below any system's range for outgoing connections, so that a restarted node finds its ports free.
constexpr int kWorkerPorts = 11000, kApiPorts = 12000, kEtcdClientPorts = 13000, kEtcdPeerPorts = 14000;
constexpr int kPortsPerKind = 1000;
constexpr mode_t kSecret = 0600, kPublic = 0644;

std::string host_in(const Address& address) { return split_address(address)->host; }

// A port forward that the admin has noted stays for as long as its worker keeps its host.
toml::table endpoint_of(const NodeConfig& node, const toml::array* earlier) {
  for (std::size_t k = 0; earlier && k < earlier->size(); ++k) {
    const toml::node_view endpoint((*earlier)[k]);
    if (endpoint["name"] == node.name && endpoint["server_name"] == host_in(node.api_address))
      return *endpoint.as_table();
  }
  return toml::table{{"name", node.name}, {"site", node.site}, {"address", node.api_address}};
}

// Only what is planned changes. The admin's own keys, such as a proxy, stay.
std::string client_toml(const fs::path& file, const std::vector<NodeConfig>& nodes, const std::string& token,
                        const FormerPlan& plan) {
  toml::table document = exists(file) ? toml::parse_file(file.string()) : toml::table();
  toml::array endpoints;
  for (const NodeConfig& node : nodes) {
    if (node.role == Role::worker) endpoints.push_back(endpoint_of(node, document["endpoints"].as_array()));
  }
  document.erase("ca"), document.erase("absent_workers");
  document.insert_or_assign("token", token);
  document.insert_or_assign("endpoints", endpoints);
  document.insert_or_assign(kPlanKey, to_table(plan));
  if (const std::string& ca = nodes.front().tls.ca; !ca.empty()) document.insert("ca", ca);
  std::ostringstream text;
  text << document << '\n';
  return text.str();
}

// A folder that is written again keeps its token.
std::string admin_token(const fs::path& file) {
  const std::string earlier = exists(file) ? client::read_login(file).value().token : "";
  return is_token(earlier) ? earlier : new_token();
}

// Whoever starts a cluster through sudo goes on to use it as themselves.
std::optional<uid_t> caller_of_sudo() {
  const char* caller = std::getenv("SUDO_UID");
  if (!caller || geteuid() != 0) return {};
  return uid_t(std::strtoul(caller, nullptr, 10));
}

// Clients may be reading the old one.
void replace_file(const fs::path& file, std::string_view text, mode_t mode = kSecret,
                  std::optional<uid_t> owner = {}) {
  create_directories(file.parent_path());
  const fs::path draft = file.string() + ".new";
  fs::remove(draft);
  const Descriptor made(
      checked(open(draft.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, mode), "make " + draft.string()));
  write_file(draft, text);
  // Root in a container may not be allowed to, and the file is still of use to root.
  if (owner) std::ignore = fchown(made.get(), *owner, gid_t(-1));
  rename(draft, file);
}

net::tls::Authority authority_in(const fs::path& folder, bool may_found) {
  const fs::path certificate = folder / "ca.pem", key = folder / "ca.key";
  if (exists(key) && !exists(certificate)) {
    throw Failure(error(Code::invalid, "put {} back, or delete {} too to found another authority",
                        certificate.string(), key.string()));
  }
  if (may_found && !exists(certificate)) {
    const net::tls::Authority founded;
    replace_file(key, founded.key());
    replace_file(certificate, founded.certificate(), kPublic);
  }
  if (!exists(key))
    throw Failure(error(Code::invalid, "put {} back: it signs new certificates", key.string()));
  return {read_file(certificate), read_file(key)};
}

}  // namespace

Plan::Plan(fs::path data_root, Settings settings, std::vector<NodeConfig> earlier,
           std::vector<FormerNode> former)
    : data_root_(std::move(data_root)),
      settings_(settings),
      nodes_(std::move(earlier)),
      absent_(std::move(former)) {
  if (!nodes_.empty()) voters_ = nodes_.front().voters;
  for (const NodeConfig& node : nodes_) {
    std::erase_if(absent_, [&](const FormerNode& absent) { return absent.name == node.name; });
    if (node.role != Role::worker) continue;
    note_as_taken(node.address);
    note_as_taken(node.api_address);
  }
  // Their files are lost, or an `init` was interrupted before it wrote them.
  for (const VoterConfig& voter : voters_) {
    if (std::ranges::count(nodes_, voter.name, &NodeConfig::name) == 0)
      add_named(Role::voter, voter.name, voter.site);
  }
}

std::string Plan::new_name(Role role) const {
  const std::string_view stem = role == Role::worker ? "worker" : "voter";
  std::uint64_t last = 0;
  const auto count_past = [&](const std::string& name) {
    if (name.starts_with(stem))
      last = std::max<std::uint64_t>(last, std::strtoul(&name[stem.size()], nullptr, 10));
  };
  std::ranges::for_each(nodes_, count_past, &NodeConfig::name);
  std::ranges::for_each(absent_, count_past, &FormerNode::name);
  return fmt::format("{}{}", stem, last + 1);
}

void Plan::note_as_taken(const Address& address) {
  const auto [host, port] = split_address(address).value();
  int& taken = ports_taken_[{host, port - port % kPortsPerKind}];
  taken = std::max(taken, port % kPortsPerKind + 1);
}

Address Plan::next_address(const std::string& host, int first_port) {
  const int taken = ports_taken_[{host, first_port}]++;
  if (taken >= kPortsPerKind) throw Failure(error(Code::invalid, "{} has too many nodes", host));
  return fmt::format("{}:{}", host, first_port + taken);
}

NodeConfig& Plan::add(Role role, const std::string& site, const std::string& host) {
  const auto former = std::ranges::find_if(absent_, [&](const FormerNode& node) {
    return node.role == role && (node.host == host || node.host == kAnyHost);
  });
  return add_named(role, former == absent_.end() ? new_name(role) : former->name, site);
}

NodeConfig& Plan::add_named(Role role, std::string name, const std::string& site) {
  FormerNode node{role, name, {}, data_root_ / name, settings_};
  if (const auto former = std::ranges::find(absent_, name, &FormerNode::name); former != absent_.end())
    node = *former, absent_.erase(former);
  return nodes_.emplace_back(NodeConfig{
      .name = name, .site = site, .role = role, .data_dir = node.data_dir, .settings = node.settings});
}

void Plan::add_voter(const std::string& site, const std::string& host) {
  require(nodes_.size() == voters_.size() && written_ == 0, "voters are planned first");
  const std::string name = add(Role::voter, site, host).name;
  voters_.push_back({name, site, next_address(host, kEtcdClientPorts), next_address(host, kEtcdPeerPorts)});
}

void Plan::add_worker(const std::string& site, const std::string& host, const std::string& api_host) {
  NodeConfig& worker = add(Role::worker, site, host);
  worker.address = next_address(host, kWorkerPorts);
  worker.api_address = next_address(api_host, kApiPorts);
}

void Plan::write(const fs::path& folder, std::chrono::days certificate_life) {
  const fs::path client_file = client_config_file(folder);
  const std::string token = admin_token(client_file);
  for (NodeConfig& node : std::span(nodes_).subspan(written_)) {
    node.voters = voters_;
    node.admin_token_sha256 = to_hex(sha256(token));
    if (node.settings.founding_workers != 0) continue;
    if (counted_founding_workers_ == 0)
      counted_founding_workers_ = std::ranges::count(nodes_, Role::worker, &NodeConfig::role) / 2 + 1;
    node.settings.founding_workers = counted_founding_workers_;
  }
  if (settings_.encrypt) certify(folder, certificate_life);
  for (; written_ < nodes_.size(); ++written_)
    replace_file(node_config_file(folder, nodes_[written_].name), to_toml(nodes_[written_]));
  FormerPlan plan{.counted_founding_workers = counted_founding_workers_};
  for (const NodeConfig& node : nodes_)
    plan.nodes.push_back({node.role, node.name, host_of(node), node.data_dir, node.settings});
  std::ranges::copy(absent_, std::back_inserter(plan.nodes));
  replace_file(client_file, client_toml(client_file, nodes_, token, plan), kSecret, caller_of_sudo());
}

void Plan::certify(const fs::path& folder, std::chrono::days life) {
  const bool may_found = std::ranges::all_of(nodes_, [](const auto& node) { return node.tls.ca.empty(); });
  std::optional<net::tls::Authority> authority;  // its key is needed only if there is something to sign
  for (NodeConfig& node : nodes_) {
    if (!node.tls.ca.empty()) continue;
    if (!authority) authority = authority_in(folder, may_found);
    std::set<std::string> hosts{host_of(node)};
    if (node.role == Role::worker) hosts.insert(host_in(node.api_address));
    node.tls = authority->issue(node.name, hosts, life);
  }
}

Settings parse_settings(const std::vector<std::string>& assignments, Settings settings) {
  for (const std::string& assignment : assignments) apply_setting(settings, assignment).value();
  return settings;
}

std::string host_of(const NodeConfig& node) {
  const auto voter = std::ranges::find(node.voters, node.name, &VoterConfig::name);
  return host_in(voter != node.voters.end() ? voter->peer_address : node.address);
}

std::vector<NodeConfig> read_planned_nodes(const fs::path& folder) {
  std::vector<NodeConfig> nodes;
  std::error_code none_yet;
  for (const auto& entry : fs::directory_iterator(node_config_file(folder, "").parent_path(), none_yet)) {
    if (entry.path().extension() != ".toml") continue;
    const fs::path own = node_config_file(folder, nodes.emplace_back(read_node_config(entry).value()).name);
    if (own != entry.path())
      throw Failure(
          error(Code::invalid, "rename {} to {}, after its node", entry.path().string(), own.string()));
  }
  std::ranges::sort(nodes, {}, [](const NodeConfig& node) {
    return std::tuple(node.role == Role::worker, node.name.size(), node.name);
  });
  return nodes;
}

fs::path node_config_file(const fs::path& folder, const std::string& node) {
  return folder / "nodes" / (node + ".toml");
}

fs::path client_config_file(const fs::path& folder) { return folder / "client.toml"; }

}  // namespace farsolve::lab
