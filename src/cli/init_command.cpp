#include <fmt/chrono.h>

#include <set>

#include "cli/console.hpp"
#include "lab/inventory.hpp"
#include "net/tls/authority.hpp"

namespace farsolve::cli {
namespace {

Json describe(const NodeConfig& node, const std::filesystem::path& folder) {
  Json description = {{"host", lab::host_of(node)},
                      {"name", node.name},
                      {"site", node.site},
                      {"config", lab::node_config_file(folder, node.name)}};
  if (!node.tls.ca.empty()) {
    const std::time_t expiry = net::tls::expiry_of(node.tls.certificate).time_since_epoch().count();
    description["valid_until"] = fmt::format("{:%F}", fmt::gmtime(expiry));
  }
  return description;
}

std::string instructions(const Json& nodes, const std::filesystem::path& folder) {
  std::string text;
  std::set<std::string> expiries;
  for (const Json& node : nodes) {
    text +=
        fmt::format("on {}: farsolve node --config {}\n", node.value("host", ""), node.value("config", ""));
    if (node.contains("valid_until")) expiries.insert(node.value("valid_until", ""));
  }
  if (expiries.empty()) return text;
  return text + fmt::format(
                    "Give each host only its own files, which hold its keys. Keep {} off all of them.\n"
                    "Run this again with --renew before {}.\n",
                    (folder / "ca.key").string(), *expiries.begin());
}

}  // namespace

void add_init_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<lab::InitOptions>();
  CLI::App* init = app.add_subcommand(
      "init", "Write the configuration and certificates of a cluster of separate machines, or add to them");
  init->add_option("INVENTORY", options->inventory, "A TOML file of sites and their hosts")->required();
  init->add_option("DIR", options->folder, "Where nodes/*.toml, client.toml, ca.pem and ca.key are kept")
      ->required();
  init->add_option("--set", options->settings, "Change a setting of every node: KEY=VALUE")
      ->allow_extra_args(false);
  init->add_flag("--renew", options->renew, "Give every node a new key and certificate");
  init->add_option("--valid-days", options->valid_days, "For how long new certificates hold")
      ->check(CLI::Range(0, 3650))
      ->capture_default_str();

  init->callback([options, &invocation] {
    Json nodes = Json::array();
    for (const NodeConfig& node : lab::write_cluster_files(*options))
      nodes.push_back(describe(node, options->folder));
    print_outcome(invocation, nodes, instructions(nodes, options->folder));
  });
}

}  // namespace farsolve::cli
