#include "lab/inventory.hpp"

#include <toml++/toml.h>

#include "lab/process.hpp"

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
      inventory.hosts_by_site[std::string(site.str())].push_back(host.ref<std::string>());
    }
  }
  return inventory;
}

}  // namespace

std::vector<Placement> write_cluster_files(const std::filesystem::path& inventory_file,
                                           const std::filesystem::path& folder, const Settings& settings) {
  const Inventory inventory = read_inventory(inventory_file);
  Plan plan(inventory.data_dir, settings);
  std::vector<Placement> placements;
  for (const auto& [site, hosts] : inventory.hosts_by_site) {
    for (std::size_t voter = 0; voter < kVotersPerSite; ++voter) {
      const std::string& host = hosts[voter % hosts.size()];
      placements.push_back({host, plan.add_voter(site, host).name, site});
    }
  }
  for (const auto& [site, hosts] : inventory.hosts_by_site) {
    for (const std::string& host : hosts)
      placements.push_back({host, plan.add_worker(site, host, host).name, site});
  }
  plan.write(folder);
  return placements;
}

}  // namespace farsolve::lab
