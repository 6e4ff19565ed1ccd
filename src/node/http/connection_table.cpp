#include "node/http/connection_table.hpp"

#include <algorithm>

#include "core/error.hpp"

namespace farsolve::node {

Seats::Seat Seats::take(const std::string& address) {
  const Seat seat = ++clock_;
  enter(seat, false, address);
  return seat;
}

void Seats::identify(Seat seat, const std::string& user) {
  if (!seats_.contains(seat)) return;
  leave(seat);
  enter(seat, true, user);
}

void Seats::enter(Seat seat, bool known, const std::string& party) {
  seats_[seat] = {known, party, ++clock_};
  (known ? users_ : strangers_)[party].emplace(clock_, seat);
  stranger_count_ += !known;
}

void Seats::leave(Seat seat) {
  const auto found = seats_.find(seat);
  if (found == seats_.end()) return;
  const Place& place = found->second;
  Parties& parties = place.known ? users_ : strangers_;
  parties[place.party].erase({place.since, seat});
  if (parties[place.party].empty()) parties.erase(place.party);
  stranger_count_ -= !place.known;
  seats_.erase(found);
}

Seats::Seat Seats::most_dispensable() const {
  require(!seats_.empty(), "some seat is taken");
  const auto largest = [](const Parties& parties) -> const auto& {
    const auto claim = [](const auto& party) {
      return std::pair(party.second.size(), -party.second.begin()->first);
    };
    return std::ranges::max_element(parties, {}, claim)->second;
  };
  const bool strangers_have_most = users_.empty() || stranger_count_ >= std::ssize(largest(users_));
  return largest(strangers_have_most ? strangers_ : users_).begin()->second;
}

}  // namespace farsolve::node
