#include "cli/commands.hpp"
#include "lab/cluster.hpp"
#include "lab/inventory.hpp"

namespace farsolve::cli {

void add_init_command(CLI::App& app, Invocation& invocation) {
  struct Options {
    std::string inventory, folder;
    lab::Words settings;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* init = app.add_subcommand("init", "Write the configuration of a cluster of separate machines");
  init->add_option("INVENTORY", options->inventory, "A TOML file of sites and their hosts")->required();
  init->add_option("DIR", options->folder, "Where to write nodes/*.toml and client.toml")->required();
  init->add_option("--set", options->settings, "Change a setting of every node: KEY=VALUE")
      ->allow_extra_args(false);

  init->callback([options, &invocation] {
    const Settings settings = lab::parse_settings(options->settings);
    lab::Json nodes = lab::Json::array();
    for (const auto& [host, node, site] :
         lab::write_cluster_files(options->inventory, options->folder, settings)) {
      const std::string config = lab::node_config_file(options->folder, node);
      nodes.push_back({{"host", host}, {"name", node}, {"site", site}, {"config", config}});
      if (!invocation.json) fmt::print("on {}: farsolve node --config {}\n", host, config);
    }
    if (invocation.json) fmt::print("{}\n", nodes.dump(2));
  });
}

}  // namespace farsolve::cli
