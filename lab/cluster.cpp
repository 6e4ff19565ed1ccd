#include "lab/cluster.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <thread>

#include "core/disk/capped_disk.hpp"
#include "core/site_sizes.hpp"
#include "lab/network_namespace.hpp"

namespace farsolve::lab {
namespace {

constexpr Seconds kTimeToStop{10};

namespace fs = std::filesystem;

constexpr const char* kLinks = "delays, bandwidth caps and cuts between sites";
constexpr const char* kMemoryCaps = "the kernel's limit on each worker's memory";
// With less, workers would refuse even the small jobs that a crowded machine can run.
constexpr Index kLeastShareMb = 1024;

Index count_workers(const ClusterSpec& spec) {
  return std::reduce(spec.workers_per_site.begin(), spec.workers_per_site.end());
}

// Left alone, each worker would count on the whole machine's memory.
Settings shared_machine_settings(const ClusterSpec& spec) {
  Settings settings = parse_settings(spec.settings);
  const Index machine_mb = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / kMiB;
  const Index share_mb = std::max(kLeastShareMb, machine_mb / std::max<Index>(1, count_workers(spec)));
  if (settings.memory_mb == 0) settings.memory_mb = spec.memory_cap_mb > 0 ? spec.memory_cap_mb : share_mb;
  return settings;
}

const char* state_of(const ProcessGroup* processes) {
  if (!processes) return "down";
  return processes->leader_stopped() ? "paused" : "running";
}

}  // namespace

std::string site_name(int site) { return fmt::format("site{}", site + 1); }

WanShape changed(const WanShape& shape, const Json& changes) {
  Json members = shape;
  members.update(changes);
  return members;
}

fs::path log_file(const fs::path& folder, const std::string& process) {
  return folder / "logs" / (process + ".log");
}

Cluster::Cluster(fs::path folder, ClusterSpec spec)
    : folder_(std::move(folder)),
      spec_(std::move(spec)),
      settings_(shared_machine_settings(spec_)),
      slot_(folder_),
      plan_(folder_ / "data", settings_) {
  remove_all(disk_caps());
  setenv(CappedDisk::kFolderVariable, disk_caps().c_str(), 1);
  set_cores_aside();
  lay_out_sites();
  if (spec_.wan_only) return;
  for (int site = 0; site < sites(); ++site) {
    for (int voter = 0; voter < kVotersPerSite; ++voter)
      plan_.add_voter(site_name(site), host_for_nodes(site));
  }
  for (int site = 0; site < sites(); ++site) {
    for (int worker = 0; worker < spec_.workers_per_site[site]; ++worker) plan_worker(site);
  }
  start_planned_nodes();
}

Cluster::~Cluster() {
  for (const Node& node : nodes_) {
    if (node.processes) node.processes->signal(SIGKILL);
  }
}

// Workers get the first cores. The links, the voters and this process inherit the rest.
void Cluster::set_cores_aside() {
  spare_cores_ = allowed_cores();
  if (!spec_.pin) return;
  const Index needed = count_workers(spec_) * settings_.threads;
  if (needed > std::ssize(spare_cores_)) {
    throw Failure(
        error(Code::invalid, "--pin needs {} cores, and there are {}", needed, spare_cores_.size()));
  }
  worker_cores_.assign(spare_cores_.begin(), spare_cores_.begin() + needed);
  if (needed == std::ssize(spare_cores_)) {
    not_emulated_["cores that workers have to themselves"] = "none is left for the links and the voters";
    return;
  }
  spare_cores_.erase(spare_cores_.begin(), spare_cores_.begin() + needed);
  confine_to(spare_cores_);
}

void Cluster::lay_out_sites() {
  const Status laid = capture([&] { wan_.emplace(slot_.number(), sites(), spec_.wan); });
  if (!laid) not_emulated_[kLinks] = laid.error().message + " (this needs root)";
}

Wan& Cluster::wan() {
  if (wan_) return *wan_;
  throw Failure(error(Code::invalid, "this cluster runs without {}: {}", kLinks, not_emulated_.at(kLinks)));
}

std::string Cluster::host_for_nodes(int site) const {
  return wan_ ? Wan::host_for_nodes(site) : fmt::format("127.18.{}.{}", slot_.number(), site + 1);
}

std::string Cluster::host_for_clients(int site) const {
  return wan_ ? wan_->host_for_clients(site) : host_for_nodes(site);
}

int Cluster::site_number(const std::string& name) const {
  for (int site = 0; site < sites(); ++site) {
    if (site_name(site) == name) return site;
  }
  throw Failure(error(Code::invalid, "there is no site {}; the last is {}", name, site_name(sites() - 1)));
}

void Cluster::plan_worker(int site) {
  plan_.add_worker(site_name(site), host_for_nodes(site), host_for_clients(site));
}

std::string Cluster::add_worker(int site) {
  // This site's workers that are down may have been removed. If not, the new one finds out when it joins.
  SiteSizes sizes;
  for (const Node& node : nodes_) {
    if (node.config.role == Role::worker && (node.processes || node.config.site != site_name(site)))
      ++sizes[node.config.site];
  }
  check_may_join(sizes, site_name(site)).value();
  plan_worker(site);
  start_planned_nodes();
  return nodes_.back().config.name;
}

void Cluster::start_planned_nodes() {
  plan_.write(folder_);
  while (nodes_.size() < plan_.nodes().size()) {
    Node& node = nodes_.emplace_back(Node{.config = plan_.nodes()[nodes_.size()]});
    node.config.role == Role::worker ? equip_worker(node) : equip_voter(node);
    start(node);
  }
}

// None if it is not pinned.
std::vector<int> Cluster::cores_of_worker(Index number) const {
  const Index first = number * settings_.threads;
  if (first >= std::ssize(worker_cores_)) return {};
  return {worker_cores_.begin() + first, worker_cores_.begin() + first + settings_.threads};
}

void Cluster::equip_voter(Node& voter) {
  const auto workers_here = spec_.workers_per_site.begin() + site_number(voter.config.site);
  if (!spec_.voters_share_cores || *workers_here == 0) return;
  const Index rank = (std::ssize(nodes_) - 1) % kVotersPerSite;
  voter.cores =
      cores_of_worker(std::reduce(spec_.workers_per_site.begin(), workers_here) + rank % *workers_here);
}

void Cluster::equip_worker(Node& worker) {
  worker.cores = cores_of_worker(std::ssize(nodes_) - 1 - kVotersPerSite * sites());
  if (spec_.memory_cap_mb == 0) return;
  const Status capped = capture([&] {
    worker.memory_cap = std::make_unique<MemoryCap>(worker.config.name, spec_.memory_cap_mb * kMiB);
  });
  if (!capped) not_emulated_[kMemoryCaps] = capped.error().message;
}

void Cluster::start(Node& node) {
  const std::string& name = node.config.name;
  create_directories(node.config.data_dir);
  std::optional<Visit> site;
  if (wan_) site.emplace(wan_->network_namespace(site_number(node.config.site)));
  Words command{node.program.empty() ? program_.string() : node.program, "node", "--config",
                node_config_file(folder_, name)};
  if (!node.environment.empty()) {
    command.insert(command.begin(), node.environment.begin(), node.environment.end());
    command.insert(command.begin(), "env");
  }
  node.processes = std::make_unique<ProcessGroup>(
      Launch{.command = command,
             .log = log_file(folder_, name),
             .cores = node.cores,
             .cgroup_procs = node.memory_cap ? node.memory_cap->procs_file() : fs::path()});
  spdlog::info("{} is process {}", name, node.processes->leader());
}

std::vector<Cluster::Node*> Cluster::find(const Words& names) {
  std::vector<Node*> found;
  for (const std::string& name : names) {
    const auto node = std::ranges::find(nodes_, name, [](const Node& each) { return each.config.name; });
    if (node == nodes_.end()) {
      throw Failure(error(Code::invalid, "there is no node {}; see `farsolve local nodes`", name));
    }
    found.push_back(&*node);
  }
  return found;
}

void Cluster::signal(const Words& names, int number) {
  for (const Node* node : find(names)) {
    if (node->processes) node->processes->signal(number);
  }
}

void Cluster::kill(const Words& names) {
  signal(names, SIGKILL);
  for (Node* node : find(names)) node->processes.reset();
}

// As a service manager does it: only the node gets the signal, and it stops its own etcd.
void Cluster::stop(const Words& names) {
  for (const Node* node : find(names)) {
    if (node->processes) ::kill(node->processes->leader(), SIGTERM);
  }
  await_each(names, [](const ProcessGroup& group) { return group.leader_ended(); });
  kill(names);
}

// A node's other threads run on until the one that got the signal has a core.
void Cluster::pause(const Words& names) {
  signal(names, SIGSTOP);
  await_each(names, [](const ProcessGroup& group) { return group.leader_stopped() || group.leader_ended(); });
}

void Cluster::await_each(const Words& names, bool (*is_done)(const ProcessGroup&)) {
  const auto lags = [&](const Node* node) { return node->processes && !is_done(*node->processes); };
  const auto deadline = std::chrono::steady_clock::now() + kTimeToStop;
  while (std::ranges::any_of(find(names), lags) && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(Seconds(0.001));
}

void Cluster::restart(const Words& names, const Words& environment, const std::string& program) {
  kill(names);
  for (Node* node : find(names)) {
    if (!environment.empty()) node->environment = environment;
    if (!program.empty()) node->program = program;
    if (!node->processes) start(*node);
  }
}

void Cluster::wipe(const Words& names) {
  kill(names);
  for (const Node* node : find(names)) {
    remove_all(node->config.data_dir);
    create_directories(node->config.data_dir);
  }
}

void Cluster::cap_disk(const std::string& worker, double mb_per_s) {
  if (find({worker}).front()->config.role != Role::worker)
    throw Failure(error(Code::invalid, "{} is a voter, and only a worker's disk can be capped", worker));
  create_directories(disk_caps());
  std::ofstream(disk_caps() / worker) << mb_per_s * 1e6;
}

void Cluster::look_around() {
  bury_ended_nodes();
  if (wan_) wan_->keep_flapping();
}

// A node whose leader has ended takes the rest of its processes with it, as a machine would.
void Cluster::bury_ended_nodes() {
  for (Node& node : nodes_) {
    if (!node.processes || !node.processes->leader_ended()) continue;
    spdlog::warn("{} has ended without the lab's doing", node.config.name);
    node.processes.reset();
  }
}

Json Cluster::describe() const {
  Json names = Json::array(), hosts = Json::object(), links = Json::array();
  for (int site = 0; site < sites(); ++site) {
    names.push_back(site_name(site));
    hosts[site_name(site)] = {{"for_nodes", host_for_nodes(site)}, {"for_clients", host_for_clients(site)}};
  }
  for (const LinkReport& link : wan_ ? wan_->links() : std::vector<LinkReport>()) {
    links.push_back({{"from", site_name(link.from)},
                     {"to", site_name(link.to)},
                     {"rtt_ms", link.shape.delay.count() * 2000},
                     {"mbit", link.shape.bytes_per_s * 8 / 1e6},
                     {"queue_ms", link.shape.queue.count() * 1000},
                     {"loss_percent", link.shape.loss * 100},
                     {"most_queued_bytes", link.most_queued ? Json(*link.most_queued) : Json()},
                     {"cut", link.shape.cut},
                     {"bytes", link.carried}});
  }
  return {{"sites", names},
          {"hosts", hosts},
          {"links", links},
          {"client_mbit", wan_ ? wan_->client_mbit() : 0},
          {"emulation", wan_ ? wan_->mechanism() : "none"},
          {"not_emulated", not_emulated_},
          {"worker_cores", worker_cores_},
          {"spare_cores", spare_cores_},
          {"keeper_pid", getpid()}};
}

Json Cluster::describe_nodes() const {
  Json nodes = Json::array();
  for (const Node& node : nodes_) {
    const NodeConfig& config = node.config;
    nodes.push_back({{"name", config.name},
                     {"site", config.site},
                     {"role", config.role == Role::worker ? "worker" : "voter"},
                     {"state", state_of(node.processes.get())},
                     {"pid", node.processes ? Json(node.processes->leader()) : Json()},
                     {"data_dir", config.data_dir},
                     {"config", node_config_file(folder_, config.name)},
                     {"log", log_file(folder_, config.name)},
                     {"address", config.address},
                     {"api_address", config.api_address}});
  }
  return nodes;
}

}  // namespace farsolve::lab
