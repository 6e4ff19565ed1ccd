#include "control/voter/etcd_seats.hpp"

#include "farsolve/etcd_upkeep.pb.h"

namespace farsolve::control {
namespace {

using pb::Seat;

constexpr Seconds kTimeout{4.5};

std::string method(const char* verb) { return fmt::format("/etcdserverpb.Cluster/Member{}", verb); }

}  // namespace

// It has the kind, since etcd no longer lists a learner as one once its URL has changed.
std::string retired_url(const Seat& seat) {
  return fmt::format("unix://retired-{}-{}-{:x}:0", seat.kind() == Seat::RETIRED_VOTER ? "voter" : "learner",
                     seat.voter(), seat.id());
}

Seat EtcdSeats::seat_of(const pb::etcd::Member& member) const {
  Seat seat;
  seat.set_id(member.id());
  seat.set_was_taken(!member.name().empty());
  for (int voter = 0; voter < std::ssize(peer_urls_); ++voter) {
    seat.set_voter(voter);
    for (const auto kind :
         {member.learner() ? Seat::LEARNER : Seat::VOTER, Seat::RETIRED_VOTER, Seat::RETIRED_LEARNER}) {
      seat.set_kind(kind);
      const std::string url = is_retired(seat) ? retired_url(seat) : peer_urls_[voter];
      if (std::ranges::count(member.peer_urls(), url) > 0) return seat;
    }
  }
  throw Failure(error(Code::invalid, "etcd's member {:x} is none of the voters. Remove it.", member.id()));
}

std::vector<Seat> EtcdSeats::list() const {
  const auto reply = etcd_.call<pb::etcd::MemberList>(method("List"), pb::etcd::Nothing(), kTimeout);
  std::vector<Seat> seats;
  for (const auto& member : reply.members()) seats.push_back(seat_of(member));
  return seats;
}

pb::SeatOffer EtcdSeats::change(const SeatChange& change) const {
  if (change.kind == SeatChange::add) return add_learner(change.seat.voter());
  if (change.kind == SeatChange::retire) {
    pb::etcd::UpdateMember request;
    request.set_id(change.seat.id());
    request.add_peer_urls(retired_url(change.seat));
    etcd_.call(method("Update"), request, kTimeout);
  } else {
    require(is_retired(change.seat) == (change.kind == SeatChange::remove), "only retired seats are removed");
    pb::etcd::MemberId request;
    request.set_id(change.seat.id());
    etcd_.call(method(change.kind == SeatChange::promote ? "Promote" : "Remove"), request, kTimeout);
  }
  return {};
}

void EtcdSeats::hand_over(std::uint64_t seat) const {
  pb::etcd::MemberId request;
  request.set_id(seat);
  etcd_.call("/etcdserverpb.Maintenance/MoveLeader", request, kTimeout);
}

pb::SeatOffer EtcdSeats::add_learner(int voter) const {
  pb::etcd::AddMember request;
  request.add_peer_urls(peer_urls_.at(voter));
  request.set_learner(true);
  const auto reply = etcd_.call<pb::etcd::AddMemberReply>(method("Add"), request, kTimeout);
  pb::SeatOffer offer;
  offer.set_seat(reply.member().id());
  for (const auto& member : reply.members()) *offer.add_seats() = seat_of(member);
  return offer;
}

}  // namespace farsolve::control
