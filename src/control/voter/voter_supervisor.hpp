#pragma once

#include <optional>

#include "control/voter/etcd_members.hpp"
#include "control/voter/etcd_process.hpp"
#include "control/voter/log_mark.hpp"
#include "control/voter/voter_witness.hpp"

namespace farsolve::control {

// Keeps one voter's etcd running, on a disk that is fit to vote. Lives in a fiber.
class VoterSupervisor {
 public:
  // `disk` is the configuration's data folder. Throws Failure.
  VoterSupervisor(EventLoop& loop, const NodeConfig& config, Rpc& rpc, Disk& disk, EtcdTransport& transport);

  [[noreturn]] void run();
  // After run() has been cancelled.
  void stop();

 private:
  void take_turn();
  void watch_etcd();
  [[noreturn]] void report_status();
  std::optional<std::uint64_t> commit_through_others();
  void give_up_on_disk();
  bool outlives_objection();
  bool is_stuck_at_start();
  void wait_for_damage_and_turn();
  void set_database_aside();
  void replace();
  void leave_cluster();
  pb::etcd::AddMemberReply become_learner();
  bool supervisor_answers(const pb::etcd::Member& member);
  void win_vote(std::uint64_t id);
  void launch(std::vector<VoterConfig> members, bool joining);
  bool admits(const std::string& url);
  bool is(const pb::etcd::Member& member, const VoterConfig& voter) const;
  bool has_etcd_log();

  EventLoop& loop_;
  const NodeConfig& config_;
  VoterConfig self_;
  Rpc& rpc_;
  Disk& disk_;
  EtcdTransport& transport_;
  EtcdMembers members_;
  VoterWitness witness_;
  LogMark log_mark_;
  Scope admissions_;  // of the connections that wait at etcd's peer port
  std::optional<EtcdProcess> etcd_;
  Index early_exits_ = 0;  // of etcd, in a row
};

// This node's entry among the voters.
Result<VoterConfig> own_voter(const NodeConfig& config);

}  // namespace farsolve::control
