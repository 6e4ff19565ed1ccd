// node, cluster, drain, remove and recover.

#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/jobs.hpp"
#include "core/config.hpp"
#include "node/process.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  std::string config;
  std::string worker;
  bool undo = false;
  std::vector<std::string> without;
  bool force = false;
};

std::string worker_path(const Options& options) { return "/v1/workers/" + client::escape(options.worker); }

void run_node(Invocation&, const Options& options) {
  node::run(read_node_config(options.config).value()).value();
}

void show_cluster(Invocation& invocation, const Options&) {
  const Json cluster = connect(invocation)->call({"GET", "/v1/cluster"}).value();
  print_outcome(invocation, cluster, cluster_report(cluster));
}

void drain(Invocation& invocation, const Options& options) {
  connect(invocation)->call({options.undo ? "DELETE" : "POST", worker_path(options) + "/drain"}).value();
  print_outcome(invocation, {{"name", options.worker}, {"draining", !options.undo}},
                options.undo
                    ? fmt::format("{} is back at work\n", options.worker)
                    : fmt::format("{} is draining; stop it once `farsolve cluster` shows it drained\n",
                                  options.worker));
}

void remove(Invocation& invocation, const Options& options) {
  connect(invocation)->call({"DELETE", worker_path(options)}).value();
  print_outcome(invocation, {{"name", options.worker}, {"removed", true}}, options.worker + " is removed\n");
}

void recover(Invocation& invocation, const Options& options) {
  const std::string path =
      fmt::format("/v1/recovery?force={}&without={}", options.force, fmt::join(options.without, ","));
  const Json outcome = connect(invocation)->call({"POST", path}).value();
  print_outcome(
      invocation, outcome,
      fmt::format("the job table holds all {} jobs that are on record\n", outcome.at("jobs").size()));
}

}  // namespace

void add_cluster_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, void (*run)(Invocation&, const Options&)) {
    return app.add_subcommand(name, help)->callback([=, &invocation] { run(invocation, *options); });
  };
  add("node", "Run one worker or voter in the foreground", run_node)
      ->add_option("--config", options->config, "The node's TOML file")
      ->required();
  add("cluster", "Show sites, nodes, quorum, protection and disk", show_cluster);
  CLI::App* draining = add("drain", "Move work and data off a worker", drain);
  draining->add_option("worker", options->worker)->required();
  draining->add_flag("--undo", options->undo, "Put it back to work");
  add("remove", "Forget a worker that is down for good", remove)
      ->add_option("worker", options->worker)
      ->required();
  CLI::App* recovery =
      add("recover", "Rebuild the job table from the store, after the voters were lost", recover);
  recovery->add_option("--without", options->without,
                       "Do not wait for these workers, which are gone for good");
  recovery->add_flag("--force", options->force,
                     "Do not wait for any worker that is down; jobs may be missed");
}

}  // namespace farsolve::cli
