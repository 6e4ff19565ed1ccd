// node, cluster, may-stop, drain, remove and recover.

#include <unistd.h>

#include <set>
#include <thread>

#include "cli/report.hpp"
#include "cli/session.hpp"
#include "client/jobs.hpp"
#include "control/membership/founding.hpp"
#include "core/api/keep.hpp"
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
  std::string site;
  std::optional<std::string> length;  // of a planned stop
  bool wait = false;
  bool undo = false;
  std::vector<std::string> without, imports;
  bool force = false;
  std::filesystem::path key;
};

void check_some_are_chosen(const Options& options) {
  if (options.nodes.empty() && options.site.empty())
    throw Failure(error(Code::invalid, "name the nodes, or give --site"));
}

void run_node(Invocation& invocation, const Options& options) {
  const Status logged = node::run(read_node_config(options.config).value());
  if (!logged) invocation.exit_code = exit_code_of(logged.error().code);
}

void show_cluster(Invocation& invocation, const Options&) {
  const Json cluster = connect(invocation)->call({"GET", "/v1/cluster"}).value();
  print_outcome(invocation, cluster, cluster_report(cluster));
}

void may_stop(Invocation& invocation, const Options& options) {
  if (options.undo) {
    connect(invocation)->call({"DELETE", "/v1/planned-stop"}).value();
    return print_outcome(invocation, Json::object(), "repair waits for no node\n");
  }
  check_some_are_chosen(options);
  const std::string query =
      fmt::format("?nodes={}&site={}", client::escape(fmt::to_string(fmt::join(options.nodes, ","))),
                  client::escape(options.site));
  const bool plans = options.length.has_value();
  Json verdict;
  // Every request to plan is audited, so it is the question that is repeated.
  if (!plans || options.wait)
    verdict = ask_until(invocation, {"GET", "/v1/may-stop" + query}, "may_stop", options.wait);
  if (plans) {
    const client::Request plan{"POST",
                               "/v1/planned-stop" + query + "&for=" + client::escape(*options.length)};
    verdict = ask_until(invocation, plan, "may_stop", options.wait);
  }
  print_outcome(invocation, verdict,
                fmt::format("{} may stop now{}\n", fmt::join(verdict.value("nodes", options.nodes), ","),
                            plans ? ", and repair waits for up to " + *options.length : ""));
}

void change_worker(const Invocation& invocation, const std::string& name, const char* method,
                   const std::string& tail) {
  const client::Request request{method, "/v1/workers/" + client::escape(name) + tail};
  const Json reply = client::change(*connect(invocation), "worker", name, request).value();
  if (reply.value("on_record", true)) return;
  throw Failure(error(Code::unavailable,
                      "the change to {} is in force, but too few workers are live to save it, and voters "
                      "that lose their disks could forget it. It is saved once more are back, or the other "
                      "dead ones are removed",
                      name));
}

void wait_until_drained(client::Failover& cluster, const std::vector<std::string>& names) {
  for (std::string told;; std::this_thread::sleep_for(Seconds(1))) {
    const auto seen = cluster.call({"GET", "/v1/cluster"});
    if (!seen && seen.error().code == Code::unavailable) continue;
    bool all_are_drained = true;
    std::string reason;
    for (const std::string& name : names) {
      std::string state = "removed";
      for (const Json& node : seen->at("nodes")) {
        if (node.at("name") == name) state = node.at("state"), reason = node.value("drain_waits_for", reason);
      }
      if (state == "down" || state == "removed")
        throw Failure(error(Code::unavailable, "{} is {}, and may not have drained", name, state));
      all_are_drained &= state == "drained";
    }
    if (!reason.empty() && std::exchange(told, reason) != reason) remark("waiting: " + reason + "\n");
    if (all_are_drained) return;
  }
}

// Those that are named, and all at the named site. A misspelt name is refused before any worker is changed.
std::vector<std::string> chosen_workers(const Invocation& invocation, const Options& options) {
  check_some_are_chosen(options);
  if (options.site.empty() && options.nodes.size() == 1) return options.nodes;
  const Json cluster = connect(invocation)->call({"GET", "/v1/cluster"}).value();
  std::set<std::string> unknown(options.nodes.begin(), options.nodes.end());
  std::vector<std::string> names;
  bool site_has_some = false;
  for (const Json& node : cluster.at("nodes")) {
    if (node.at("role") != "worker") continue;
    const bool is_at_site = node.at("site") == options.site;
    site_has_some |= is_at_site;
    if (unknown.erase(node.at("name").get<std::string>()) > 0 || is_at_site) names.push_back(node.at("name"));
  }
  if (!unknown.empty())
    throw Failure(error(Code::not_found, "there is no worker {}; see `farsolve cluster`", *unknown.begin()));
  if (!options.site.empty() && !site_has_some)
    throw Failure(error(Code::not_found, "no worker is at a site {}; see `farsolve cluster`", options.site));
  return names;
}

void drain(Invocation& invocation, const Options& options) {
  const std::vector<std::string> names = chosen_workers(invocation, options);
  for (auto name = names.begin(); name != names.end(); ++name) {
    const Status changed =
        capture([&] { change_worker(invocation, *name, options.undo ? "DELETE" : "POST", "/drain"); });
    if (!changed && name != names.begin())
      remark(fmt::format("done for {}, but not for the rest\n", fmt::join(names.begin(), name, ", ")));
    changed.value();
  }
  if (options.wait) wait_until_drained(*connect(invocation), names);
  Json outcome = {{"names", names}, {"draining", !options.undo}};
  if (names.size() == 1) outcome["name"] = names[0];
  const char* const state = options.undo   ? "back at work"
                            : options.wait ? "drained; stop it now"
                                           : "draining; stop it once `farsolve cluster` shows it drained";
  std::string report;
  for (const std::string& name : names) report += fmt::format("{} is {}\n", name, state);
  print_outcome(invocation, outcome, report);
}

void remove(Invocation& invocation, const Options& options) {
  change_worker(invocation, options.worker, "DELETE", options.force ? "?force=true" : "");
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
  CLI::Option* ending =
      stopping->add_flag("--undo", options->undo, "End the wait of an earlier --for, so that repair begins");
  stopping->add_option("NODE", options->nodes, "Workers and voters, with any that are down anyway")
      ->excludes(ending);
  stopping->add_option("--site", options->site, "All the workers and voters of this site")->excludes(ending);
  stopping
      ->add_option(
          "--for", options->length,
          "If they can, repair waits for them this long, as in 20m, or until another node has a fault")
      ->check(
          [](const std::string& text) { return parse_keep(text) ? "" : "give a time such as 90s or 20m"; })
      ->excludes(ending);
  stopping->add_flag("--wait", options->wait, "Wait until they can")->excludes(ending);
  CLI::App* draining = add("drain", "Move work and data off workers", drain);
  draining->add_option("WORKER", options->nodes);
  draining->add_option("--site", options->site, "All the workers of this site");
  CLI::Option* undoing = draining->add_flag("--undo", options->undo, "Put them back to work");
  draining->add_flag("--wait", options->wait, "Return once they are drained")->excludes(undoing);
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
