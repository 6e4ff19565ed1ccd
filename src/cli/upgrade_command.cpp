#include <fmt/ranges.h>

#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/jobs.hpp"

namespace farsolve::cli {

void add_upgrade_command(CLI::App& app, Invocation& invocation) {
  struct Options {
    std::vector<std::string> excepted;
    bool wait = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& upgrade = *app.add_subcommand("upgrade", "End an upgrade of the cluster")->require_subcommand(1);
  CLI::App& finish = *upgrade.add_subcommand(
      "finish",
      "Begin to write the new data format, if every node runs the new release. There is no way back");
  finish.add_option("--except", options->excepted,
                    "Nodes that are down. They can return only on the new release");
  finish.add_flag("--wait", options->wait, "Wait until every node does");
  finish.callback([options, &invocation] {
    const std::string names = fmt::to_string(fmt::join(options->excepted, ","));
    const Json outcome = ask_until(invocation, {"POST", "/v1/upgrade?except=" + client::escape(names)},
                                   "finished", options->wait);
    print_outcome(invocation, outcome,
                  fmt::format("the upgrade is finished: the cluster writes data format {}\n",
                              outcome.at("active_format").get<Index>()));
  });
}

}  // namespace farsolve::cli
