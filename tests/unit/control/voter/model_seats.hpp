#pragma once

#include "control/voter/seat_rules.hpp"

namespace farsolve::control {

// etcd's list of members, which takes and refuses changes as etcd 3.4 does.
struct ModelSeats {
  explicit ModelSeats(int voters, std::uint64_t ids_after = 0) : voters(voters), last_id(ids_after) {
    for (int voter = 0; voter < voters; ++voter) counted.insert(append(voter, pb::Seat::VOTER));
  }

  pb::Seat* find(std::uint64_t id) {
    const auto found = std::ranges::find(all, id, &pb::Seat::id);
    return found == all.end() ? nullptr : &*found;
  }

  std::uint64_t append(int voter, pb::Seat::Kind kind) {
    pb::Seat& seat = all.emplace_back();
    seat.set_id(++last_id);
    seat.set_voter(voter);
    seat.set_kind(kind);
    return last_id;
  }

  bool apply(const SeatChange& change) {
    const std::uint64_t id = change.seat.id();
    pb::Seat* seat = find(id);
    if (change.kind == SeatChange::add) {
      const auto has_url = [&](const pb::Seat& other) {
        return other.voter() == change.seat.voter() && !is_retired(other);
      };
      return std::ranges::none_of(all, has_url) && append(change.seat.voter(), pb::Seat::LEARNER);
    }
    if (!seat || (change.kind == SeatChange::promote && seat->kind() != pb::Seat::LEARNER)) return false;
    if (change.kind == SeatChange::retire) seat->set_kind(change.seat.kind());
    if (change.kind == SeatChange::promote) seat->set_kind(pb::Seat::VOTER), counted.insert(id);
    if (change.kind == SeatChange::remove) all.erase(all.begin() + (seat - all.data())), counted.erase(id);
    return true;
  }

  // S1
  bool counts_every_voter() const {
    std::set<int> found;
    for (const pb::Seat& seat : all) {
      if (counted.contains(seat.id())) found.insert(seat.voter());
    }
    return std::ssize(found) == voters;
  }

  int voters;
  std::uint64_t last_id = 0;
  std::vector<pb::Seat> all;
  std::set<std::uint64_t> counted;  // in Raft's quorum
};

}  // namespace farsolve::control
