#include "node/http/connection_table.hpp"

#include <algorithm>

#include "core/error.hpp"

namespace farsolve::node {

ConnectionTable::ConnectionId ConnectionTable::take(const std::string& address) {
  const ConnectionId connection_id = ++clock_;
  enter(connection_id, false, address);
  return connection_id;
}

void ConnectionTable::identify(ConnectionId connection_id, const std::string& user) {
  if (!table_.contains(connection_id)) return;
  leave(connection_id);
  enter(connection_id, true, user);
}

void ConnectionTable::enter(ConnectionId connection_id, bool known, const std::string& party) {
  table_[connection_id] = {known, party, ++clock_};
  (known ? users_ : strangers_)[party].emplace(clock_, connection_id);
  stranger_count_ += !known;
}

void ConnectionTable::leave(ConnectionId connection_id) {
  const auto found = table_.find(connection_id);
  if (found == table_.end()) return;
  const Place& place = found->second;
  Parties& parties = place.known ? users_ : strangers_;
  parties[place.party].erase({place.since, connection_id});
  if (parties[place.party].empty()) parties.erase(place.party);
  stranger_count_ -= !place.known;
  table_.erase(found);
}

ConnectionTable::ConnectionId ConnectionTable::most_dispensable() const {
  require(!table_.empty(), "there is a connection");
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
