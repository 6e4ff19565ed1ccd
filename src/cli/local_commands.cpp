#include <csignal>
#include <regex>

#include "cli/console.hpp"
#include "lab/keeper.hpp"
#include "lab/network_namespace.hpp"
#include "lab/startup.hpp"

namespace farsolve::cli {
namespace {

constexpr Seconds kTimeoutForUp{180};

struct Options {
  std::string folder;
  lab::Words names;
  lab::Words environment;
  std::string program;
  std::string site;
  int sites = 4;
  int workers = 16;
  std::optional<std::string> rtt_ms;
  std::optional<double> mbit, queue_ms, loss_percent, client_mbit;
  lab::Words disk, flap;  // a name and a number
  lab::ClusterSpec spec;
  bool one_way = false;
  bool keep_clients = false;
};

// The members of a WanShape that the options change.
lab::Json shape_changes(const Options& options) {
  lab::Json changes = lab::Json::object();
  if (options.mbit) changes["mbit"] = *options.mbit;
  if (options.queue_ms) changes["queue_ms"] = *options.queue_ms;
  if (options.loss_percent) changes["loss_percent"] = *options.loss_percent;
  if (options.client_mbit) changes["client_mbit"] = *options.client_mbit;
  if (!options.rtt_ms) return changes;
  std::smatch bounds;
  if (!std::regex_match(*options.rtt_ms, bounds,
                        std::regex(R"((\d{1,5}(?:\.\d+)?)(?:-(\d{1,5}(?:\.\d+)?))?)"))) {
    throw Failure(error(Code::invalid, "--rtt-ms takes a number or a range, such as 30 or 25-40"));
  }
  changes["least_rtt_ms"] = std::stod(bounds[1]);
  changes["most_rtt_ms"] = std::stod(bounds[bounds[2].matched ? 2 : 1]);
  return changes;
}

lab::Json if_given(const lab::Words& option) {
  return option.empty() ? lab::Json() : lab::Json::array({option.at(0), std::stod(option.at(1))});
}

lab::ClusterSpec spec_of(const Options& options) {
  lab::ClusterSpec spec = options.spec;
  spec.wan = lab::changed(spec.wan, shape_changes(options));
  if (spec.workers_per_site.empty()) {
    for (int site = 0; site < options.sites; ++site) {
      spec.workers_per_site.push_back(ceil_div(options.workers - site, options.sites));
    }
  }
  return spec;
}

std::string nodes_report(const Json& nodes) {
  constexpr std::string_view kRow = "{:<10} {:<7} {:<7} {:<8} {:>8}  {}\n";
  std::string report = fmt::format(kRow, "name", "site", "role", "state", "pid", "api");
  for (const Json& node : nodes) {
    const auto text = [&](const char* key) { return node.at(key).get<std::string>(); };
    report += fmt::format(kRow, text("name"), text("site"), text("role"), text("state"),
                          node.at("pid").is_null() ? "-" : node.at("pid").dump(), text("api_address"));
  }
  return report;
}

std::string links_report(const Json& description) {
  std::string report = fmt::format("emulation: {}\n", description.at("emulation").get<std::string>());
  for (const Json& link : description.at("links")) {
    report += fmt::format("{} -> {}  {:6.1f} ms  {:g} Mbit/s  {:>14} bytes{}\n",
                          link.at("from").get<std::string>(), link.at("to").get<std::string>(),
                          link.at("rtt_ms").get<double>(), link.at("mbit").get<double>(),
                          link.at("bytes").get<Bytes>(), link.at("cut") ? "  cut" : "");
  }
  return report;
}

class LocalCommand {
 public:
  LocalCommand(CLI::App& local, Invocation& invocation) : local_(local), invocation_(invocation) {
    add_lifecycle();
    add_reports();
    add_node_faults();
    add_link_faults();
  }

 private:
  using Report = std::string (*)(const Json&);

  CLI::App* add_verb(const std::string& verb, const std::string& help, std::function<void()> action) {
    CLI::App* command = local_.add_subcommand(verb, help)->callback(std::move(action));
    command->add_option("DIR", options_.folder, "The cluster's folder")->required();
    return command;
  }

  // A verb that the keeper carries out.
  CLI::App* add_request(const std::string& verb, const std::string& help, Report report = nullptr) {
    return add_verb(verb, help, [this, verb, report] {
      const Json reply = ask(verb);
      print_outcome(invocation_, reply.is_null() ? Json::object() : reply, report ? report(reply) : "");
    });
  }

  Json ask(const std::string& verb) const {
    return lab::ask_keeper(
               options_.folder,
               {{"verb", verb},
                {"names", options_.names},
                {"environment", options_.environment},
                {"program",
                 options_.program.empty() ? "" : std::filesystem::absolute(options_.program).string()},
                {"site", options_.site},
                {"one_way", options_.one_way},
                {"keep_clients", options_.keep_clients},
                {"disk", if_given(options_.disk)},
                {"flap", if_given(options_.flap)},
                {"changes", shape_changes(options_)}})
        .value();
  }

  void add_shape_options(CLI::App* command) {
    command->add_option("--rtt-ms", options_.rtt_ms, "Round trips between sites; at first 25-40");
    command->add_option("--mbit", options_.mbit, "The cap on each pair of sites, each way; at first 2000")
        ->check(CLI::Range(1.0, 1e6));
    command
        ->add_option("--queue-ms", options_.queue_ms,
                     "How long a packet may wait for a capped link; at first 250")
        ->check(CLI::Range(1.0, 60e3));
    command
        ->add_option("--loss", options_.loss_percent, "The percentage of packets that are lost; at first 0")
        ->check(CLI::Range(0.0, 100.0));
    command
        ->add_option("--client-mbit", options_.client_mbit,
                     "The cap on this machine's clients together, each way; at first 0, for none")
        ->check(CLI::Range(0.0, 0.0) | CLI::Range(1.0, 1e6));
  }

  void add_lifecycle() {
    CLI::App* up = add_verb("up", "Start a cluster, and wait until it is ready", [this] { this->up(); });
    lab::ClusterSpec& spec = options_.spec;
    auto* sites =
        up->add_option("--sites", options_.sites, "How many sites")->check(CLI::Range(1, lab::kMaxSites));
    auto* workers =
        up->add_option("--workers", options_.workers, "How many in all")->check(CLI::Range(1, 1000));
    sites->capture_default_str();
    workers->capture_default_str();
    up->add_option("--workers-per-site", spec.workers_per_site, "For uneven sites, such as 1,3,2,5")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->check(CLI::Range(0, 1000))
        ->excludes(sites, workers);
    add_shape_options(up);
    up->add_option("--set", spec.settings, "Change a setting of every node: KEY=VALUE")
        ->allow_extra_args(false);
    // Gains: steadier timings, since busy links take up to 7.7 cores (journal/0070). The gain itself was not
    // measured. Off, since it needs more cores than workers. Turn it on for timings on such a machine.
    auto* pin = up->add_flag("--pin", spec.pin, "Give each worker cores of its own");
    up->add_flag("--voters-share-cores", spec.voters_share_cores, "Run each voter on a worker's cores")
        ->needs(pin);
    up->add_option("--memory-cap-mb", spec.memory_cap_mb, "Limit each worker's memory")
        ->check(CLI::Range(1, 1 << 30));
    up->add_flag("--wan-only", spec.wan_only, "Lay out the sites, and start no nodes");
    up->add_option("--owner", spec.owner, "Stop the cluster when the process with this id ends");

    add_verb("down", "Stop the cluster; its data stays", [this] {
      lab::bring_down(options_.folder);
      print_outcome(invocation_, Json::object(), "");
    });
    add_verb("keep", "", [this] { lab::keep_cluster(options_.folder); })->group("");
    add_request("add", "Start one more worker, and print its name",
                [](const Json& name) { return name.get<std::string>() + "\n"; })
        ->add_option("SITE", options_.site)
        ->required();

    CLI::App* exec = add_verb("exec", "Run a command inside a site: exec DIR SITE -- COMMAND...", [this] {
      // On loopback addresses, every site is in the machine's own network.
      if (const Json path = ask("namespace"); !path.is_null()) lab::move_into(path.get<std::string>());
      std::signal(SIGPIPE, SIG_DFL);
      lab::become(options_.names);
    });
    exec->add_option("SITE", options_.site)->required();
    exec->add_option("COMMAND", options_.names)->required();
  }

  void add_reports() {
    add_request("nodes", "List the nodes", nodes_report);
    add_request("info", "List the links between sites, and the bytes that they have carried", links_report);
  }

  void add_node_faults() {
    for (const auto& [verb, help] : {std::pair{"kill", "Kill nodes; they stay down"},
                                     {"stop", "Stop nodes cleanly, with SIGTERM; they stay down"},
                                     {"restart", "Start nodes again, killing those that still run"},
                                     {"wipe", "Kill nodes and empty their disks; they stay down"},
                                     {"pause", "Freeze nodes"},
                                     {"resume", "Wake frozen nodes"}}) {
      add_request(verb, help)->add_option("NODE", options_.names)->required();
    }
    local_.get_subcommand("restart")
        ->add_option("--env", options_.environment, "NAME=VALUE for these nodes, until another --env")
        ->allow_extra_args(false);
    local_.get_subcommand("restart")
        ->add_option("--program", options_.program,
                     "Another release's farsolve for these nodes, until another --program")
        ->check(CLI::ExistingFile);
  }

  void add_link_faults() {
    CLI::App* cut = add_request("cut", "Separate sites from the others, and from clients");
    cut->add_option("SITE", options_.names)->required();
    cut->add_flag("--one-way", options_.one_way, "Lose only what these sites send");
    cut->add_flag("--keep-clients", options_.keep_clients, "Let clients still reach these sites");
    add_request("heal", "End all cuts and flapping");
    CLI::App* shape = add_request("shape", "Make links slow, lossy or dead, a disk slow, or a site flap");
    shape->add_option("--between", options_.names, "Only between these two sites")
        ->expected(2)
        ->allow_extra_args(false);
    add_shape_options(shape);
    const auto zero_or_from = [](double least) {
      return (CLI::Range(0.0, 0.0) | CLI::Range(least, 1e6)).application_index(1).description("");
    };
    shape->add_option("--disk", options_.disk, "WORKER MB: cap its disk at so many MB/s; 0 ends that")
        ->expected(2)
        ->allow_extra_args(false)
        ->check(zero_or_from(0.01));
    auto* flap = shape
                     ->add_option("--flap", options_.flap,
                                  "SITE SECONDS: cut it off and let it back by turns; 0 ends that")
                     ->expected(2)
                     ->allow_extra_args(false)
                     ->check(zero_or_from(0.1));
    shape->add_flag("--keep-clients", options_.keep_clients, "Let clients still reach that site")
        ->needs(flap);
  }

  void up() const {
    const Seconds timeout = invocation_.timeout_s > 0 ? Seconds(invocation_.timeout_s) : kTimeoutForUp;
    const Json description = lab::bring_up(options_.folder, spec_of(options_), timeout);
    for (const auto& [what, why] : description.at("not_emulated").items()) {
      remark(fmt::format("farsolve: could not emulate {}: {}\n", what, why.get<std::string>()));
    }
    print_outcome(invocation_, description,
                  fmt::format("The cluster is ready. To use it:\n  export FARSOLVE_CONFIG={}\n",
                              absolute(lab::client_config_file(options_.folder)).string()));
  }

  CLI::App& local_;
  Invocation& invocation_;
  Options options_;
};

}  // namespace

void add_local_command(CLI::App& app, Invocation& invocation) {
  CLI::App* local = app.add_subcommand("local", "Run a cluster of several sites on this machine");
  local->require_subcommand(1);
  // The callback does nothing but keep the verbs' options alive as long as the parser.
  local->callback([verbs = std::make_shared<LocalCommand>(*local, invocation)] {});
}

}  // namespace farsolve::cli
