// node, cluster, may-stop, drain, remove and recover.

#include <unistd.h>

#include <thread>

#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/jobs.hpp"
#include "control/membership/founding.hpp"
#include "core/config.hpp"
#include "lab/descriptor.hpp"
#include "lab/plan.hpp"
#include "net/tls/key_proof.hpp"
#include "node/process.hpp"

namespace farsolve::cli {
namespace {

struct Options {
  std::string config;
  std::string worker;
  std::vector<std::string> nodes;
  bool wait = false;
  bool undo = false;
  std::vector<std::string> without, imports;
  bool force = false;
  std::filesystem::path key;
};

std::string worker_path(const Options& options) { return "/v1/workers/" + client::escape(options.worker); }

void run_node(Invocation& invocation, const Options& options) {
  const Status logged = node::run(read_node_config(options.config).value());
  if (!logged) invocation.exit_code = exit_code_of(logged.error().code);
}

void show_cluster(Invocation& invocation, const Options&) {
  const Json cluster = connect(invocation)->call({"GET", "/v1/cluster"}).value();
  print_outcome(invocation, cluster, cluster_report(cluster));
}

void may_stop(Invocation& invocation, const Options& options) {
  const std::string names = fmt::to_string(fmt::join(options.nodes, ","));
  const client::Request question{"GET", "/v1/may-stop?nodes=" + client::escape(names)};
  print_outcome(invocation, ask_until(invocation, question, "may_stop", options.wait),
                names + " may stop now\n");
}

void change_worker(const Invocation& invocation, const Options& options, const client::Request& request) {
  const Json reply = client::change(*connect(invocation), "worker", options.worker, request).value();
  if (reply.value("on_record", true)) return;
  throw Failure(error(Code::unavailable,
                      "the change to {} is in force, but too few workers are live to save it, and voters "
                      "that lose their disks could forget it. It is saved once more are back, or the other "
                      "dead ones are removed",
                      options.worker));
}

void wait_until_drained(client::Failover& cluster, const std::string& name) {
  for (std::string told;; std::this_thread::sleep_for(Seconds(1))) {
    const auto seen = cluster.call({"GET", "/v1/cluster"});
    if (!seen && seen.error().code == Code::unavailable) continue;
    std::string state = "removed", reason;
    for (const Json& node : seen->at("nodes")) {
      if (node.at("name") == name) state = node.at("state"), reason = node.value("drain_waits_for", "");
    }
    if (!reason.empty() && std::exchange(told, reason) != reason) remark("waiting: " + reason + "\n");
    if (state == "drained") return;
    if (state == "down" || state == "removed")
      throw Failure(error(Code::unavailable, "{} is {}, and may not have drained", name, state));
  }
}

void drain(Invocation& invocation, const Options& options) {
  change_worker(invocation, options, {options.undo ? "DELETE" : "POST", worker_path(options) + "/drain"});
  if (options.wait) wait_until_drained(*connect(invocation), options.worker);
  print_outcome(invocation, {{"name", options.worker}, {"draining", !options.undo}},
                options.undo ? fmt::format("{} is back at work\n", options.worker)
                : options.wait
                    ? fmt::format("{} is drained; stop it now\n", options.worker)
                    : fmt::format("{} is draining; stop it once `farsolve cluster` shows it drained\n",
                                  options.worker));
}

void remove(Invocation& invocation, const Options& options) {
  change_worker(invocation, options, {"DELETE", worker_path(options) + (options.force ? "?force=true" : "")});
  print_outcome(invocation, {{"name", options.worker}, {"removed", true}}, options.worker + " is removed\n");
}

// Empty if no key is named, and the client's file is not in a folder that `init` or `local up` has written.
std::string signature(const Options& options) {
  const std::filesystem::path file = client::config_file(), folder = file.parent_path();
  const std::filesystem::path key = options.key.empty() ? folder / "ca.key" : options.key;
  if (options.key.empty() && (file != lab::client_config_file(folder) || ::access(key.c_str(), R_OK) != 0))
    return {};
  return net::tls::prove_key(lab::read_file(key), client::read_login(file)->token);
}

void recover(Invocation& invocation, const Options& options) {
  const std::string path =
      fmt::format("/v1/recovery?force={}&without={}&import={}&signature={}", options.force,
                  client::escape(fmt::to_string(fmt::join(options.without, ","))),
                  client::escape(fmt::to_string(fmt::join(options.imports, ","))), signature(options));
  const auto cluster = connect(invocation);
  auto reply = cluster->call({"POST", path});
  while (!reply && control::is_passing_refusal(reply.error())) reply = cluster->call({"POST", path});
  const Json outcome = reply.value();
  std::string report =
      fmt::format("the job table holds all {} jobs that are on record\n", outcome.at("jobs").size());
  for (const Json& conflict : outcome.at("conflicts")) {
    report +=
        fmt::format("job {} has conflicting records: one is kept, and clients may have been shown another\n",
                    conflict.at("id").get<std::string>());
    for (const Json& id : conflict.value("kept_as", Json::array()))
      report += fmt::format("  the imported job is now the admin's job {}\n", id.get<std::string>());
  }
  print_outcome(invocation, outcome, report);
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
  CLI::App* stopping = add("may-stop", "Exit with 0 if nodes can be stopped for a restart now", may_stop);
  stopping->add_option("NODE", options->nodes, "Workers and voters, with any that are down anyway")
      ->required();
  stopping->add_flag("--wait", options->wait, "Wait until they can");
  CLI::App* draining = add("drain", "Move work and data off a worker", drain);
  draining->add_option("worker", options->worker)->required();
  CLI::Option* undoing = draining->add_flag("--undo", options->undo, "Put it back to work");
  draining->add_flag("--wait", options->wait, "Return once it is drained")->excludes(undoing);
  CLI::App* removal = add("remove", "Forget a worker that is down for good", remove);
  removal->add_option("worker", options->worker)->required();
  removal->add_flag("--force", options->force,
                    "Even if it may have the last copy of something, which is then lost");
  CLI::App* recovery =
      add("recover", "Give up workers that new voters wait for, or take such workers back", recover);
  recovery->add_option("--without", options->without, "Give up these workers, which are gone for good");
  recovery->add_option("--import", options->imports,
                       "Take back these workers, which were given up, with their jobs");
  recovery
      ->add_option(
          "--key", options->key,
          "The cluster's ca.key, which it takes to give up workers that the voters wait for. By default "
          "the one beside client.toml")
      ->check(CLI::ExistingFile);
  // Gains: recovery ends without the workers that are down; the wait saved was not measured. Off, since they
  // may hold the only record of a job (journal/0152). Turn it on only if they will never return and --without
  // cannot name them.
  recovery->add_flag(
      "--force", options->force,
      "Give up every worker that is down or has an empty disk, if the voters wait; jobs may be missed");
}

}  // namespace farsolve::cli
