#pragma once

#include "control/voter/voter_view.hpp"

// When a voter starts and ends its etcd member, as a pure function of what it has heard.
//
//   V1  A seat is taken by one process, ever. It is given to one ticket, a ticket starts etcd once, and
//       tickets live only in memory. So no member forgets what it has acknowledged, and by Raft one cluster
//       id is one history that never goes back. What is on a disk decides nothing.
//   V2  Every cluster has a fresh random token, and so its own id. etcd drops messages with another id.
//   V3  A cluster's founders are a majority of the voters in a majority of the sites, and all start from
//       the same bytes.
//   V4  A voter has at most one member, and kills it before it enlists. With V3 and seat_rules.hpp's S1,
//       an older cluster commits nothing that is proposed after a newer one's founders have enlisted.
//
// None of these depends on a clock, or on news being recent. Stale news and the times below can only cause
// a needless replacement or founding, or delay one.
namespace farsolve::control {

// Each begins again when the voter's phase or ticket changes.
struct VoterTimes {
  Seconds in_phase{0};
  Seconds adrift{0};       // for which is_adrift() has held
  Seconds left_behind{0};  // for which is_left_behind() has held
};

// Enough voters for a founding are in touch, and none has a leader.
bool is_adrift(const VoterView& view);
// This voter has no leader, although it hears one.
bool is_left_behind(const VoterView& view);

struct VoterStep {
  enum Kind {
    stay,
    leave,   // kill any member, draw a new ticket, and be idle
    call,    // leave, and enlist under a new charter of its own
    enlist,  // leave, and enlist under the charter of `from`
    close,   // complete its charter, with those who have enlisted
    found,   // start etcd under the complete charter of `from`
    join,    // start etcd on the seat that `from` offers
  };
  Kind kind = stay;
  int from = 0;

  bool operator==(const VoterStep&) const = default;
};

VoterStep next_step(const VoterView& view, const VoterTimes& times);

// By voter, the tickets of those who have enlisted under this voter's charter, or 0.
std::vector<std::uint64_t> founders_in(const VoterView& view);

}  // namespace farsolve::control
