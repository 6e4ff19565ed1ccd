#pragma once

#include <optional>

#include "lab/channel.hpp"
#include "lab/memory_cap.hpp"
#include "lab/plan.hpp"
#include "lab/process.hpp"
#include "lab/slot.hpp"
#include "lab/wan.hpp"

namespace farsolve::lab {

struct ClusterSpec {
  std::vector<int> workers_per_site;
  WanShape wan;
  Words settings;  // KEY=VALUE
  bool pin = false;
  bool voters_share_cores = false;  // with the first workers of their sites
  bool wan_only = false;
  Index memory_cap_mb = 0;
  pid_t owner = 0;  // the cluster ends when this process does
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WanShape, least_rtt_ms, most_rtt_ms, mbit, queue_ms, loss_percent,
                                   client_mbit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterSpec, workers_per_site, wan, settings, pin, voters_share_cores,
                                   wan_only, memory_cap_mb, owner)

// Of the site with this number, from zero.
std::string site_name(int site);
// `changes` holds some of the members.
WanShape changed(const WanShape& shape, const Json& changes);
std::filesystem::path log_file(const std::filesystem::path& folder, const std::string& process);

// The sites and node processes of a cluster on this machine. They end with it.
class Cluster {
 public:
  Cluster(std::filesystem::path folder, ClusterSpec spec);
  ~Cluster();

  Json describe() const;
  Json describe_nodes() const;
  int site_number(const std::string& name) const;
  // Fails, with the reason, if the sites are only loopback addresses.
  Wan& wan();
  bool on_loopback() const { return !wan_; }
  void heal() {
    if (wan_) wan_->heal();
  }
  void cap_disk(const std::string& worker, double mb_per_s);  // zero is no cap

  // Each acts on all the named nodes at once, or on none if a name is unknown.
  void stop(const Words& names);
  void pause(const Words& names);
  void kill(const Words& names);
  void restart(const Words& names, const Words& environment, const std::string& program);
  void wipe(const Words& names);
  void signal(const Words& names, int number);
  std::string add_worker(int site);

  // Call it often.
  void look_around();

 private:
  struct Node {
    NodeConfig config;
    std::vector<int> cores;
    Words environment;    // NAME=VALUE, beside the keeper's
    std::string program;  // empty for the keeper's own
    std::unique_ptr<MemoryCap> memory_cap;
    std::unique_ptr<ProcessGroup> processes;
  };

  int sites() const { return static_cast<int>(spec_.workers_per_site.size()); }
  std::filesystem::path disk_caps() const { return absolute(folder_) / "disk-caps"; }
  void bury_ended_nodes();
  void set_cores_aside();
  void lay_out_sites();
  std::string host_for_nodes(int site) const;
  std::string host_for_clients(int site) const;
  void plan_worker(int site);
  void start_planned_nodes();
  std::vector<int> cores_of_worker(Index number) const;
  void equip_voter(Node& voter);
  void equip_worker(Node& worker);
  void start(Node& node);
  std::vector<Node*> find(const Words& names);
  void await_each(const Words& names, bool (*is_done)(const ProcessGroup&));

  const std::filesystem::path folder_;
  const ClusterSpec spec_;
  const Settings settings_;
  const std::filesystem::path program_ = this_program();
  const Slot slot_;
  Plan plan_;
  std::map<std::string, std::string> not_emulated_;  // what, and why
  std::vector<int> worker_cores_, spare_cores_;
  std::optional<Wan> wan_;
  std::vector<Node> nodes_;
};

}  // namespace farsolve::lab
