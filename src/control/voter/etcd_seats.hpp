#pragma once

#include "control/voter/own_etcd.hpp"
#include "control/voter/seat_rules.hpp"

namespace farsolve::control {

// etcd lets no two members have one URL. So a retired seat gets that of a local socket which does not exist.
std::string retired_url(const pb::Seat& seat);

// etcd's own list of members, as seats. Calls wait in a fiber and throw Failure.
class EtcdSeats {
 public:
  // The URLs are by voter.
  EtcdSeats(OwnEtcd etcd, std::vector<std::string> peer_urls)
      : etcd_(std::move(etcd)), peer_urls_(std::move(peer_urls)) {}

  std::vector<pb::Seat> list() const;
  // A promotion fails until the learner has caught up.
  pb::SeatOffer change(const SeatChange& change) const;
  void hand_over(std::uint64_t seat) const;

 private:
  pb::Seat seat_of(const pb::etcd::Member& member) const;
  pb::SeatOffer add_learner(int voter) const;

  const OwnEtcd etcd_;
  const std::vector<std::string> peer_urls_;
};

}  // namespace farsolve::control
