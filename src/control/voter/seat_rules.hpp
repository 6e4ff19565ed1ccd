#pragma once

#include <optional>

#include "control/voter/voter_view.hpp"

// How the leader's supervisor gives a restarted voter a new member: it retires the old seat, adds a learner,
// promotes it, and only then removes the old seat.
//
//   S1  Every configured voter has a seat that counts in the quorum, at all times. It runs at most one
//       member, so every commit takes a majority of the configured voters.
//
// etcd changes members unconditionally, and a deposed leader's request may arrive at any time. So each
// removal rests only on facts that stay true, however old the list that showed them.
namespace farsolve::control {

struct SeatChange {
  enum Kind { retire, add, promote, remove };
  Kind kind;
  pb::Seat seat;  // of a new one, only the voter
};

inline bool is_retired(const pb::Seat& seat) {
  return seat.kind() == pb::Seat::RETIRED_VOTER || seat.kind() == pb::Seat::RETIRED_LEARNER;
}

// A seat that is to be retired has its new kind.
SeatChange retirement_of(pb::Seat seat);
std::optional<SeatChange> next_change(const std::vector<pb::Seat>& seats, const VoterView& view);

}  // namespace farsolve::control
