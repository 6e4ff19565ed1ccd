#include "lab/inventory.hpp"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <ranges>

#include "core/address.hpp"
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
  return !text.empty() && std::ranges::all_of(text, fits_a_name);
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
               fmt::format("'{}' in site {} is not a host; give a name or an IPv4 address, without a port",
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
  // Every node has the list of the voters, so one cannot be dropped or moved by itself.
  for (const VoterConfig& voter : nodes.front().voters) {
    const std::string host = split_address(voter.peer_address)->host;
    if (std::ranges::count(inventory.hosts_by_site[voter.site], host) > 0) continue;
    reject(options.inventory,
           fmt::format(
               "site {} lacks {}, where {} runs. If that host stays, list it, even if you start no worker "
               "there. If not, see \"Change the voters or the sites\" in docs/deploy.md",
               voter.site, host, voter.name));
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

// Then the inventory's order is all that tells which node is which.
bool has_every_host_changed(const FormerPlan& former, const Inventory& inventory) {
  return std::ranges::none_of(former.nodes, [&](const FormerNode& node) {
    return std::ranges::any_of(std::views::values(inventory.hosts_by_site),
                               [&](const Words& hosts) { return std::ranges::count(hosts, node.host) > 0; });
  });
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

}  // namespace

std::vector<NodeConfig> write_cluster_files(const InitOptions& options) {
  Inventory inventory = read_inventory(options.inventory);
  std::vector<NodeConfig> earlier = read_planned_nodes(options.folder);
  const std::filesystem::path client_file = client_config_file(options.folder);
  const bool is_rebuilt = earlier.empty() && exists(client_file);
  FormerPlan former = read_former_plan(client_file, earlier, inventory.data_dir);
  if (options.renew) std::ranges::for_each(earlier, [](NodeConfig& node) { node.tls = {}; });

  Index workers = 0;
  for (const Words& hosts : std::views::values(inventory.hosts_by_site)) workers += std::ssize(hosts);
  // An `init` that was interrupted has left the new count in some files.
  const auto was_counted = [&](Index value) {
    return former.counted_founding_workers != 0 &&
           (value == former.counted_founding_workers || value == workers / 2 + 1);
  };
  // Each node has its own, since a file may have been edited to suit its machine.
  const auto updated = [&](Settings settings) {
    if (was_counted(settings.founding_workers)) settings.founding_workers = 0;
    return parse_settings(options.settings, settings);
  };
  const Settings common = !earlier.empty()        ? earlier.front().settings
                          : !former.nodes.empty() ? former.nodes.front().settings
                                                  : Settings();
  if (!earlier.empty() && updated(common).encrypt != common.encrypt)
    reject(options.folder, "`encrypt` cannot be changed for a cluster that exists; use a new folder");
  for (NodeConfig& node : earlier) node.settings = updated(node.settings);
  const bool has_moved = has_every_host_changed(former, inventory);
  for (FormerNode& node : former.nodes) {
    node.settings = updated(node.settings);
    if (has_moved) node.host = kAnyHost;
  }

  Plan plan(inventory.data_dir, updated(common), earlier, former.nodes);
  earlier.empty() ? plan_voters(plan, inventory) : strike_off(earlier, inventory, options);
  for (const auto& [site, hosts] : inventory.hosts_by_site) {
    for (const std::string& host : hosts) plan.add_worker(site, host, host);
  }
  // Nobody has chosen the layout of those that are left of a cluster, and its data is on all of them.
  const bool none_is_new = std::ranges::all_of(plan.nodes(), [&](const NodeConfig& node) {
    return node.role == Role::voter || std::ranges::count(former.nodes, node.name, &FormerNode::name) > 0;
  });
  const bool are_survivors = (is_rebuilt || none_is_new) && exists(options.folder / "ca.key");
  if (!are_survivors) check_growth(plan.nodes(), inventory, options);
  plan.write(options.folder, std::chrono::days(options.valid_days));
  return plan.nodes();
}

}  // namespace farsolve::lab
