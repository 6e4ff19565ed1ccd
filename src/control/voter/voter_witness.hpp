#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/voter/committed_log.hpp"
#include "core/config.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/voter.pb.h"

namespace farsolve::control {

// In a voter's data folder.
inline constexpr char kEtcdLogFolder[] = "etcd/member/wal";

// Where a voter's supervisor listens: on its peer address, 1,000 ports up.
Address supervisor_address(const VoterConfig& voter);

// Decides whether a voter's disk may vote. The disk cannot tell that it is old or was emptied, and etcd
// answers nothing without a quorum, so the supervisors bear witness for each other: while its etcd runs,
// each saves a rising tick and then tells the others. A disk is rolled back if they know a later tick.
// Calls wait in a fiber, one at a time.
class VoterWitness {
 public:
  enum class Verdict {
    wait,      // too few of the others answer, or have a log that goes with this one
    vote,      // start etcd on this disk
    replace,   // leave the cluster and join it anew
    diverged,  // it holds a history that the others have lost, and have gone on without
  };
  // Has the other voters commit something, and returns the term in which they did.
  using Trial = std::function<std::optional<std::uint64_t>()>;
  struct Peer {
    std::string name;
    Address address;
  };

  // Throws Failure if the disk belongs to another list of voters.
  VoterWitness(Rpc& rpc, Disk& disk, const std::string& self, std::vector<Peer> voters, bool has_etcd_log);

  // Asks the others. Its vote has been announced to them with a fresh tick.
  Verdict before_starting(
      bool has_etcd_log, const Trial& trial = [] { return std::nullopt; });
  // What its running etcd has answered. These two never wait.
  void note_status(std::uint64_t term, bool leads, Instant asked_at);
  void note_exit();
  // Before etcd starts without a log.
  void forget_log() { log_.forget(); }
  // Whether a majority of the voters have committed other entries than this one has. That cannot happen
  // within one history, however far some lag, and they need no vote of this one. May be called beside the
  // others.
  bool is_contradicted();
  // Whether etcd may exchange raft messages with that voter's: it has just shown a log that does not
  // contradict this one. May be called beside the others.
  bool may_meet(const Address& voter);
  // One that only lagged when they met may take another history later. So this compares again and again, and
  // returns once that voter shows a contradiction: never for silence or an error. May be called beside the
  // others.
  void wait_for_contradiction(const Address& voter);
  // Ticks, and returns false if the disk turns out to be old after all.
  bool while_running(bool has_etcd_log);
  Status condemn();
  bool is_condemned() const { return state_.standing() == pb::VoterState::STALE; }
  // The new etcd member has caught up and been given its vote.
  Status readmit();

 private:
  using Census = std::vector<pb::VoterState>;  // of the others that answered

  // How many of the others' logs contradict this one, and how many do not. Silent voters are in neither.
  struct Comparison {
    Index against = 0, compatible = 0;
  };

  Census exchange();
  std::optional<Comparison> compare_logs();  // empty if this log shows nothing committed
  pb::ShowCommittedEntry question_about_log() const;
  void learn_from(const pb::VoterState& other);
  void find_cluster(const Census& census);
  void join_cluster_of(const pb::VoterState& other, pb::VoterState::Standing standing);
  Index witnesses_of(const pb::VoterState& state, const Census& census) const;
  bool rolled_back() const { return my_tick_elsewhere_ > state_.ticks(me_); }
  Status tick(Index to, pb::VoterState::Standing standing);
  Status save(const pb::VoterState& state);

  Rpc& rpc_;
  Disk& disk_;
  std::vector<Peer> voters_;  // sorted by address
  int me_ = 0;
  Index majority_ = 0;
  pb::VoterState state_;
  Index my_tick_elsewhere_ = 0;
  Instant known_to_follow_until_ = Instant::max();  // an etcd starts as a follower
  std::optional<Instant> ahead_since_;              // of voters that have not shown that they commit
  Instant ahead_until_;                             // when that was last seen
  bool has_joined_ = false;                         // its etcd has committed something since it started
  bool owes_leap_ = false;
  std::vector<bool> heard_;  // by voter: it answered in good standing when it was last asked
  CommittedLog log_;
  Rpc::Registration service_, log_service_;
};

}  // namespace farsolve::control
