#pragma once

#include "control/voter/etcd_process.hpp"
#include "control/voter/etcd_seats.hpp"
#include "control/voter/voter_files.hpp"
#include "control/voter/voter_gossip.hpp"

namespace farsolve::control {

// Runs the real etcd in a voter's data folder, and looks after its database.
class EtcdHost final : public MemberHost {
 public:
  EtcdHost(EventLoop& loop, const NodeConfig& config, const VoterList& voters);

  void run(const Start& start) override;
  std::vector<pb::Seat> seats() override { return seats_.list(); }
  pb::SeatOffer change(const SeatChange& change) override { return seats_.change(change); }
  void hand_over(std::uint64_t seat) override { seats_.hand_over(seat); }
  bool can_resolve(int voter) override;
  std::unique_ptr<OldDatabase> open_old_database() override;
  Buffer read_old_database(Bytes offset, Bytes size) override {
    return files_.read_old_database(offset, size);
  }

  // Ends a running member gently: a leader hands over first.
  void stop();

 private:
  EtcdLaunch prepare(const Start& start);
  Report ask_for_report();
  void await_damage_and_turn();

  EventLoop& loop_;
  const NodeConfig& config_;
  const VoterList& voters_;
  const std::unique_ptr<EtcdTransport> transport_;
  const OwnEtcd etcd_;
  const EtcdSeats seats_;
  VoterFiles files_;
  std::weak_ptr<EtcdProcess> process_;
  bool knows_members_ = false;
  ClusterId cluster_ = 0;  // as its etcd last reported
};

}  // namespace farsolve::control
