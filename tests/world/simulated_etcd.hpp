#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/etcd/etcd_transport.hpp"
#include "control/etcd/key_value.hpp"
#include "control/voter/forebears.hpp"
#include "core/config.hpp"
#include "tests/world/key_history.hpp"
#include "tests/world/world.hpp"

namespace farsolve::world {

// etcd as the real client sees it. The voters are nodes of the world, named voter1, voter2, ..., so crashes,
// pauses and partitions apply to them. A cluster is one history, and only rebuild() and roll_back() start
// another. It advances only under a leader that has a majority, and electing one takes seconds. Requests may
// be applied late or without a reply, and voters lag. Declare it right after the World, and end with
// World::shut_down().
class SimulatedEtcd {
 public:
  SimulatedEtcd(World& world, const std::vector<std::string>& sites, Index voters_per_site = 2);

  // A worker's configuration, with these voters.
  NodeConfig config_for(const Node& worker) const;
  // For the worker's current process.
  std::unique_ptr<control::KeyValue> connect(Node& worker);
  std::unique_ptr<control::EtcdTransport> transport(Node& node);

  const std::vector<Node*>& voters() const { return voters_; }
  Node& leader() const { return *leader_; }  // or the last one
  // The disaster: a new, empty cluster.
  void rebuild() { start_anew({}, {}); }
  // From now on the voter has a database of its own, by which it answers and judges conditions.
  void damage(const Node& voter, const std::string& key,
              const std::function<void(pb::etcd::Entry&)>& change) {
    damaged_.try_emplace(&voter, history_).first->second.damage(key, change);
  }
  void mend(const Node& voter) { damaged_.erase(&voter); }
  // What voters without a quorum do: a new cluster, with a copy of some earlier keys and revisions.
  using Snapshot = KeyHistory;
  Snapshot snapshot() const { return history_; }
  void roll_back(Snapshot snapshot) { start_anew(std::move(snapshot), {control::kUnnamedForebears}); }
  Index clusters() const { return Index(cluster_); }
  // From now on the voters act as their supervisors do. A member lives as long as its process, and is
  // replaced by a quorum. Without one, a majority starts a new cluster, and the others go on answering for
  // the old one.
  void supervise();
  // As while a wiped voter is being replaced: it is down, and a majority of the others will do.
  void remove_member(Node& voter) { voter.crash(), --members_; }
  // From now on each voter takes so long over a call, and takes them in the order of their arrival.
  void set_time_per_call(Seconds time) { time_per_call_ = time; }
  Index calls() const { return calls_; }
  Index proposals() const { return proposals_; }  // the calls that go through the log

  // For tests that watch from outside: what is committed now, and each put once its transaction is applied.
  using Observer = std::function<void(const Address& writer, const control::Entry& entry)>;
  std::vector<control::Entry> entries(const control::KeyRange& keys) const;
  void on_write(Observer observer) { observer_ = std::move(observer); }

 private:
  class Transport;
  using Reply = control::EtcdTransport::Done;

  void start_anew(Snapshot seed, control::Forebears forebears);
  void travel(const Address& from, const Address& to, std::function<void()> arrive);
  void in_turn(const Address& voter, std::function<void()> serve);
  void receive(Node& voter, const Address& sender, const control::EtcdCall& call, Instant give_up_at,
               const Reply& reply);
  void propose(Node& voter, const Address& sender, const pb::etcd::Txn& transaction, const Reply& reply);
  std::string apply(const Node& voter, const Address& sender, const pb::etcd::Txn& transaction);
  bool is_member(const Node& voter) const;
  void review_membership(Node& voter);
  bool can_talk(const Node& a, const Node& b) const;
  bool in_touch(const Node& a, const Node& b) const;
  bool has_majority(const Node& voter) const;
  bool follows_leader(Node& voter);

  World& world_;
  std::vector<Node*> voters_;
  Index members_ = 0;
  Node* leader_ = nullptr;
  control::ClusterId cluster_ = 1;
  control::Forebears forebears_;
  std::optional<Instant> election_ends_;
  std::map<std::string, Instant> last_led_;  // by voter
  std::map<std::string, Instant> applied_to_;
  KeyHistory history_;
  std::map<const Node*, KeyHistory> damaged_;
  struct Seat {
    Index start = 0;  // of the node
    control::ClusterId cluster = 0;
    std::optional<Instant> due = {};  // for the next
  };
  std::map<const Node*, Seat> seats_;                 // if they are supervised
  std::map<control::ClusterId, KeyHistory> earlier_;  // likewise
  Seconds time_per_call_{};
  std::map<Address, Instant> busy_until_;
  Index calls_ = 0, proposals_ = 0;
  Observer observer_;
};

}  // namespace farsolve::world
