#include "lab/inventory.hpp"

#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <ranges>

#include "client/http/endpoints.hpp"
#include "core/address.hpp"
#include "core/api/token.hpp"
#include "core/site_sizes.hpp"

namespace farsolve::lab {
namespace {

struct Inventory {
  std::filesystem::path data_dir;
  std::map<std::string, Words> hosts_by_site;
};

[[noreturn]] void reject(const std::filesystem::path& file, std::string_view reason) {
  throw Failure(error(Code::invalid, "{}: {}", file.string(), reason));
}

toml::table parse(const std::filesystem::path& file) {
  try {
    return toml::parse_file(file.string());
  } catch (const toml::parse_error& problem) {
    reject(file, problem.description());
  }
}

bool is_host(const std::string& text) {
  const auto fits_a_name = [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '-' || c == '_';
  };
  in6_addr address;
  return (!text.empty() && std::ranges::all_of(text, fits_a_name)) ||
         ::inet_pton(AF_INET6, text.c_str(), &address) == 1;
}

Inventory read_inventory(const std::filesystem::path& file) {
  const toml::table document = parse(file);
  const toml::table* sites = document["sites"].as_table();
  if (!sites || sites->empty())
    reject(file, "add a [sites] table, with lines like north = [\"host1\", \"host2\"]");

  Inventory inventory{.data_dir = document["data_dir"].value_or("/var/lib/farsolve")};
  for (const auto& [site, value] : *sites) {
    const toml::array* hosts = value.as_array();
    if (!hosts || !hosts->is_homogeneous<std::string>()) {
      reject(file, fmt::format("give site {} a list of one or more hosts", site.str()));
    }
    for (const toml::node& host : *hosts) {
      if (!is_host(host.ref<std::string>())) {
        reject(file,
               fmt::format("'{}' in site {} is not a host; give a name or an IP address, without a port",
                           host.ref<std::string>(), site.str()));
      }
      inventory.hosts_by_site[std::string(site.str())].push_back(host.ref<std::string>());
    }
  }
  return inventory;
}

void plan_voters(Plan& plan, const Inventory& inventory) {
  for (const auto& [site, hosts] : inventory.hosts_by_site) {
    for (std::size_t voter = 0; voter < kVotersPerSite; ++voter)
      plan.add_voter(site, hosts[voter % hosts.size()]);
  }
}

// Leaves in the inventory only the hosts that have no worker yet.
void strike_off(const std::vector<NodeConfig>& nodes, Inventory& inventory, const InitOptions& options) {
  const std::vector<std::string> sites = nodes.front().sites();
  if (!std::ranges::equal(sites, std::views::keys(inventory.hosts_by_site))) {
    reject(options.inventory,
           fmt::format("the cluster in {} has the sites {}; to change them, see docs/deploy.md",
                       options.folder.string(), fmt::join(sites, ", ")));
  }
  for (const NodeConfig& node : nodes) {
    if (node.role != Role::worker) continue;
    Words& hosts = inventory.hosts_by_site[node.site];
    const auto listed = std::ranges::find(hosts, host_of(node));
    if (listed == hosts.end()) {
      reject(options.inventory,
             fmt::format("site {} lacks {}; if that host is gone for good, delete {}", node.site,
                         host_of(node), node_config_file(options.folder, node.name).string()));
    }
    hosts.erase(listed);
  }
}

struct FormerWorker {
  std::string host, name;
};

[[noreturn]] void reject_client_file(const std::filesystem::path& file, std::string_view reason) {
  throw Failure(error(Code::invalid,
                      "{}. Mend it or put a copy back: {} has the admin's token and the names "
                      "by which workers find their data",
                      reason, file.filename().string()));
}

// Those that were left out when the cluster was planned anew.
std::vector<FormerWorker> absent_workers(const std::filesystem::path& file) {
  if (!exists(file)) return {};
  const auto document = capture([&] { return parse(file); });
  if (!document) reject_client_file(file, document.error().message);
  // Or the admin would get a new token, which the cluster does not know. Early releases wrote none.
  const auto login = client::read_login(file);
  if (!login) reject_client_file(file, login.error().message);
  if (!login->token.empty() && !is_token(login->token))
    reject_client_file(file, fmt::format("the token in {} is malformed", file.string()));
  if (const auto endpoints = client::read_endpoints(file); !endpoints)
    reject_client_file(file, endpoints.error().message);
  std::vector<FormerWorker> workers;
  if (const toml::array* tables = document.value()[kAbsentWorkers].as_array()) {
    for (const toml::node& node : *tables) {
      const toml::node_view table(node);
      workers.push_back({table["host"].value_or(""), table["name"].value_or("")});
    }
  }
  return workers;
}

// A token can be damaged and keep its form, or be lost from a file that is still valid.
void check_token(const std::filesystem::path& file, const std::vector<NodeConfig>& nodes) {
  if (!exists(file)) return;
  const auto login = client::read_login(file);
  if (!login) reject_client_file(file, login.error().message);
  const auto nodes_with = [&](const std::string& digest) {
    return std::ranges::count(nodes, digest, &NodeConfig::admin_token_sha256);
  };
  const std::string digest = to_hex(sha256(login->token));
  if (nodes_with("") == std::ssize(nodes) || nodes_with(digest) > 0) return;
  reject_client_file(file, fmt::format("{} lacks the token that the nodes' files have the digest of (to "
                                       "change it, see docs/security.md)",
                                       file.string()));
}

// If every host has changed, the inventory's order is all that tells, and none is returned.
std::vector<FormerWorker> workers_before_rebuild(const std::filesystem::path& file,
                                                 const Inventory& inventory) {
  const auto endpoints = client::read_endpoints(file);
  if (!endpoints) reject_client_file(file, endpoints.error().message);
  std::vector<FormerWorker> workers;
  for (const client::Endpoint& endpoint : endpoints.value()) {
    const auto address = split_address(endpoint.address);
    if (!address || endpoint.name == endpoint.address) {
      reject_client_file(file, fmt::format("the endpoint {} in {} needs its worker's name, a host and a port",
                                           endpoint.address, file.string()));
    }
    workers.push_back({address->host, endpoint.name});
  }
  std::ranges::copy(absent_workers(file), std::back_inserter(workers));
  const auto is_listed = [&](const FormerWorker& worker) {
    return std::ranges::any_of(std::views::values(inventory.hosts_by_site), [&](const Words& hosts) {
      return std::ranges::count(hosts, worker.host) > 0;
    });
  };
  if (std::ranges::none_of(workers, is_listed)) workers.clear();
  return workers;
}

// Only the sites that get workers, so that a cluster which is uneven already can be renewed, and evened out.
void check_growth(const std::vector<NodeConfig>& nodes, const Inventory& added, const InitOptions& options) {
  SiteSizes sizes;
  for (const NodeConfig& node : nodes) {
    if (node.role == Role::worker) ++sizes[node.site];
  }
  for (const auto& [site, hosts] : added.hosts_by_site) {
    if (const Status fits = check_site(sizes, site); !fits && !hosts.empty())
      reject(options.inventory, fits.error().message);
  }
}

Settings settings_for(const std::vector<NodeConfig>& earlier, const InitOptions& options) {
  Settings before = earlier.empty() ? Settings() : earlier.front().settings;
  before.founding_workers = 0;  // to be counted again
  const Settings after = parse_settings(options.settings, before);
  if (!earlier.empty() && after.encrypt != before.encrypt)
    reject(options.folder, "`encrypt` cannot be changed for a cluster that exists; use a new folder");
  return after;
}

}  // namespace

std::vector<NodeConfig> write_cluster_files(const InitOptions& options) {
  Inventory inventory = read_inventory(options.inventory);
  std::vector<NodeConfig> earlier = read_planned_nodes(options.folder);
  if (options.renew) std::ranges::for_each(earlier, [](NodeConfig& node) { node.tls = {}; });
  const Settings settings = settings_for(earlier, options);
  // A file may have been edited to suit its machine.
  for (NodeConfig& node : earlier) node.settings = parse_settings(options.settings, node.settings);
  Plan plan(inventory.data_dir, settings, earlier);
  earlier.empty() ? plan_voters(plan, inventory) : strike_off(earlier, inventory, options);
  const std::filesystem::path client_file = client_config_file(options.folder);
  const bool is_rebuilt = earlier.empty() && exists(client_file);
  // A worker's data folder follows its name.
  for (const auto& [host, name] :
       is_rebuilt ? workers_before_rebuild(client_file, inventory) : absent_workers(client_file))
    plan.keep_name(host, name);
  check_token(client_file, earlier);
  for (const auto& [site, hosts] : inventory.hosts_by_site) {
    for (const std::string& host : hosts) plan.add_worker(site, host, host);
  }
  // Nobody has chosen the layout of those that are left of a cluster, and its data is on all of them.
  const bool are_survivors = is_rebuilt && exists(options.folder / "ca.key");
  if (!are_survivors) check_growth(plan.nodes(), inventory, options);
  plan.write(options.folder, std::chrono::days(options.valid_days));
  return plan.nodes();
}

}  // namespace farsolve::lab
