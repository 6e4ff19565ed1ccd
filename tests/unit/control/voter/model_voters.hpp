#pragma once

#include <deque>

#include "control/voter/voter_supervisor.hpp"
#include "tests/unit/control/voter/model_seats.hpp"
#include "tests/world/world.hpp"

namespace farsolve::control {

// Real supervisors in the simulated world, over a model of etcd that knows only seats, quorums and elections.
// It checks the invariants of voter_rules.hpp and seat_rules.hpp at every start, change and commit.
class ModelVoters {
 public:
  struct Cluster {
    ModelSeats seats;
    std::uint64_t first_seat;
    std::string seed;
    Index revision;
    std::set<std::uint64_t> started = {};
    std::uint64_t leader = 0;
  };
  struct Voter {
    world::Node& node;
    pb::DatabaseFacts disk = {};
    bool hangs = false;    // its etcd and its disk, but not its supervisor
    bool is_full = false;  // its old database cannot be read
    bool has_address = true;
    Cluster* cluster = nullptr;
    pb::Charter charter = {};
    std::uint64_t seat = 0, leader = 0;
    Instant led_at = {};
  };

  ModelVoters(world::World& world, const std::vector<int>& voters_per_site);

  // Boots the voters, and runs `body` in a fiber beside them.
  void run(const std::function<void()>& body);

  Voter& operator[](int voter) { return voters_.at(voter); }
  int size() const { return int(voters_.size()); }
  // Whether, within that time, so many voters take part in a commit.
  bool commit_with(int count, Seconds limit);

  Index clusters_started() const { return std::ssize(clusters_); }
  // Those that have committed anything, in order.
  const std::vector<Cluster*>& histories() const { return histories_; }

 private:
  class Host;

  bool are_linked(Voter& a, Voter& b);
  int votes_for(Voter& candidate);
  bool can_lead(Voter& candidate);
  void advance(Cluster& cluster);
  void commit(Voter& leader);

  world::World& world_;
  NodeConfig config_;
  std::deque<Voter> voters_;
  std::map<std::uint64_t, Cluster> clusters_;  // by token
  std::vector<Cluster*> histories_;
  int last_votes_ = 0;
};

}  // namespace farsolve::control
