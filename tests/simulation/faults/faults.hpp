#pragma once

#include <list>
#include <map>
#include <optional>

#include "job/protocol/rounds_wire.hpp"
#include "tests/simulation/calls.hpp"
#include "tests/simulation/faults/fault_budget.hpp"

namespace farsolve::simulation {

// The faults of one run. Each fault waits for a moment of a job's life, and strikes a node that takes part
// in it. Faults overlap, so that some land in the recovery from others.
class Faults {
 public:
  Faults(Cluster& cluster, const Scenario& scenario, FaultBudget& fault_budget);

  // Returns when every fault has struck, and all but the lasting ones are over.
  void run();
  void on_event(const Event& event);
  // For a cluster whose jobs have ended. See second_minority.cpp.
  void strike_twice(const std::map<std::string, world::Drive::Snapshot>& old_disks);

 private:
  using Loss = FaultBudget::Loss;
  using Node = world::Node;
  using Nodes = std::vector<Node*>;
  using Names = world::World::Names;
  struct Trigger {
    std::uint64_t kind;
    Index events_left;
    Node* victim = nullptr;
  };
  struct Cut {
    Names from;
    Names to;
    bool both_ways;
  };
  enum class Altered { tiles, multipliers, panel, upper, piece };
  using Cuts = std::list<Cut>;
  using Kind = void (Faults::*)(Node& victim);

  // One of the two nodes in the last of so many moments, or null if it does not come soon.
  Node* await(std::uint64_t kind, Index events, Seconds timeout = Seconds(8));
  Node& await_trigger();
  Node* coordinator();
  // The kinds of the messages with which an epoch of the scenario's method begins.
  std::uint64_t preparation() const;
  std::uint64_t start() const;
  void note(std::string_view fault, std::string_view victims, bool lasting = false);
  static std::string names_of(const Nodes& nodes);
  Seconds a_while();
  Nodes with_others(Node& victim, Index most);
  std::string another_site(const std::string& than);

  // Nodes.
  void crash(Node& victim);
  void crash_several(Node& victim);
  void crash_voter(Node& victim);
  void damage_voters();
  void lose_voters();
  void restart_voters_empty();
  void rewind_voters();
  void restart_voters();
  void cut_all_power(Node& victim);
  void hide_in_move();
  void strike_helpers();
  void pause_briefly(Node& victim);
  void pause_long(Node& victim);
  void skew_clock(Node& victim);
  void drain(Node& victim);
  void stop(const Nodes& nodes, std::string_view fault);
  void keep_down(const Nodes& nodes, bool lasting);
  void restart(Node& node);
  void keep_paused(Node& node, Seconds time);
  void slow_down(double factor);

  // Disks.
  void wipe(Node& victim);
  void wipe_all(const Nodes& nodes);
  void wipe_witnesses();
  void roll_back(Node& victim);
  void corrupt(Node& victim);
  void fill_disks(Node& victim);
  void fail_disks(Node& victim);
  // Has `loss` happen while the bystander is away, or the voters are, or just so.
  void hide(const std::function<void()>& loss, Node& bystander);
  // Returns the number of workers that may be lost, once that is at least `least`.
  Index await_all_clear(const Node& asked, Index least);

  // Low-rank teams.
  void follow_team(const Event& event);
  void alter_numbers(const Event& event);
  void make_twins_differ();
  void lose_twins_of_column(Node& victim);
  void lose_twins_of_slab(Node& victim);
  void wipe_team(Node& victim);
  void wipe_team_after_checkpoint();
  void crash_coordinator(Node& victim);
  void delay_product(Node&);
  void restart_at_once(Node& victim);
  void crash_and_restart(Node& node);
  std::optional<pb::Job> running_job();
  Nodes nodes_of(const std::set<Index>& peers);

  // Provisional jobs.
  void strike_provisional_job();
  void strike_only_copy();
  void wipe_only(Node& holder);
  void wipe_both_copies(Node&);
  void crash_after_early_result(Node&);
  void wipe_after_early_result(Node& committer);

  // Directed faults.
  void inflict_directed_fault();
  void keep_restarting(Node& victim);
  void kill_coordinators();
  void wipe_all_workers();
  void give_up_the_gone_if_awaited();
  void give_up_the_lost_if_all_are_needed();

  // The cluster's shape.
  void drain_many();
  void grow();
  void wipe_minority_of(Nodes workers);

  // The network.
  void cut_site(Node& victim);
  void remove_if_too_many(const std::string& site);
  void cut_worker(Node& victim);
  void cut_from_workers(Node& victim, bool lasting);
  void isolate_coordinator();
  void cut_link(Node& victim);
  void split_in_halves(Node& victim);
  void flap(Node& victim);
  void fork_history();
  void haunt_next_epoch();
  void reset_connections(Node& victim);
  void spoil_link(Node& victim);
  void slow_disk(Node& victim);
  void delay_packets(Node& victim);
  void cut_off(std::string_view what, const std::string& name, bool lasting);
  // Without a time, for good. An empty side stands for everyone else.
  void cut(const Names& from, const Names& to, bool both_ways, std::optional<Seconds> time);
  void apply(const Cut& cut);
  Cuts::iterator sever(const Cut& cut);
  void heal(Cuts::iterator severed);

  static constexpr double kChanceOfLasting = 0.3;
  static const std::vector<Kind> kKinds, kLowRankKinds;

  Cluster& cluster_;
  world::World& world_;
  const Scenario& scenario_;
  FaultBudget& fault_budget_;
  Random rng_;
  std::vector<Trigger*> triggers_;
  std::function<void(const Event&)> at_once_;  // runs before the packet is under way
  Signal sprung_;
  // How many faults hold each node in that state.
  std::map<std::string, Index> down_;
  std::map<std::string, Index> paused_;
  std::map<std::string, Index> full_;
  std::map<std::string, Index> failing_;
  Cuts cuts_;
  std::map<Epoch, google::protobuf::RepeatedPtrField<job::wire::GroupMember>> worker_groups_;
  std::optional<job::wire::StartTeam> team_;  // the latest
  Calls<job::wire::GetStripTiles> tile_calls_;
  Calls<job::wire::GetPanel> panel_calls_;
  Calls<job::wire::GetResults> result_calls_;
  std::optional<Altered> alters_;  // in the next reply that has such numbers
};

}  // namespace farsolve::simulation
