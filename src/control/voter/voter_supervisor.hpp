#pragma once

#include "control/voter/leader_choice.hpp"
#include "control/voter/seed_exchange.hpp"
#include "control/voter/voter_rules.hpp"

namespace farsolve::control {

// Keeps one voter in an etcd cluster, by carrying out voter_rules.hpp and seat_rules.hpp. Lives in a fiber.
class VoterSupervisor {
 public:
  VoterSupervisor(Rpc& rpc, const VoterList& voters, MemberHost& host);

  [[noreturn]] void run();

 private:
  VoterTimes times_of(const VoterView& view);
  void take(const VoterStep& step, const VoterView& view);
  void leave();
  void enter(pb::VoterNews::Phase phase, const pb::Charter& charter);
  bool another_enlists(const std::vector<std::uint64_t>& founders);
  void close_charter(const VoterView& view);
  void start_member(const pb::Charter& charter, const std::optional<pb::SeatOffer>& offer);
  void note(const MemberHost::Report& report);
  void rest();
  [[noreturn]] void tend_seats();
  bool change_a_seat();
  [[noreturn]] void keep_leader_off_bad_links();
  void complain(const VoterView& view);

  const VoterList& voters_;
  MemberHost& host_;
  VoterGossip gossip_;
  SeedExchange seeds_;
  pb::VoterNews own_;
  std::uint64_t used_ticket_ = 0;
  Index failures_ = 0;  // of members in a row, before they voted
  Instant entered_at_, not_adrift_at_, not_behind_at_, looked_at_, next_complaint_;
  Troubles troubles_;
  bool has_bulletin_ = false;  // that it has not acted on
  Signal told_;
  Rpc::Registration bulletins_;
  Scope activity_;  // closes the charter, or runs the member and then rests
};

}  // namespace farsolve::control
