#include "control/voter/seat_rules.hpp"

namespace farsolve::control {
namespace {

using pb::Seat;

// A learner is promoted only after it was taken and before it is retired. And a seat that has a voter's
// address is younger than that voter's retired ones.
bool is_spare(const Seat& seat, const std::vector<Seat>& seats) {
  const bool never_votes = seat.kind() == Seat::RETIRED_LEARNER && !seat.was_taken();
  const auto succeeds = [&](const Seat& other) {
    return other.voter() == seat.voter() && other.kind() == Seat::VOTER;
  };
  return never_votes || (is_retired(seat) && std::ranges::any_of(seats, succeeds));
}

std::optional<SeatChange> change_of_learner(const Seat& learner, const VoterView& view) {
  const pb::VoterNews* news = view.of(learner.voter());
  if (news && news->seat() == learner.id()) {
    if (learner.was_taken() && news->has_leader()) return SeatChange{SeatChange::promote, learner};
    return std::nullopt;
  }
  const pb::SeatOffer& offer = view.own().offer();
  const bool is_on_offer = news && offer.seat() == learner.id() && offer.ticket() == news->ticket();
  if (!is_on_offer && view.find(wants_seat)) return retirement_of(learner);
  return std::nullopt;
}

}  // namespace

SeatChange retirement_of(Seat seat) {
  seat.set_kind(seat.kind() == Seat::LEARNER ? Seat::RETIRED_LEARNER : Seat::RETIRED_VOTER);
  return {SeatChange::retire, seat};
}

std::optional<SeatChange> next_change(const std::vector<Seat>& seats, const VoterView& view) {
  // etcd has room for one learner, which refuses to start if the list has changed since its offer.
  if (const auto learner = std::ranges::find(seats, Seat::LEARNER, &Seat::kind); learner != seats.end())
    return change_of_learner(*learner, view);
  for (const Seat& seat : seats) {
    if (is_spare(seat, seats)) return SeatChange{SeatChange::remove, seat};
  }
  for (const Seat& seat : seats) {
    const pb::VoterNews* news = view.of(seat.voter());
    if (!is_retired(seat) && news && wants_seat(*news)) return retirement_of(seat);
  }
  const pb::VoterNews* next = view.find(wants_seat);
  if (!next) return std::nullopt;
  Seat seat;
  seat.set_voter(next->voter());
  return SeatChange{SeatChange::add, seat};
}

}  // namespace farsolve::control
