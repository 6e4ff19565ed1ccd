#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "core/units.hpp"

namespace farsolve::node {

// Whose the API's connections are, and so which one must go when there are too many. A connection is a
// stranger's until it has shown a good token.
class ConnectionTable {
 public:
  using ConnectionId = Index;

  ConnectionId take(const std::string& address);
  // The connection has just made a request for this user.
  void identify(ConnectionId connection_id, const std::string& user);
  void leave(ConnectionId connection_id);  // harmless if it has left

  Index size() const { return std::ssize(table_); }
  // The stalest of the user who has the most. All strangers count as one user here, whose stalest is that of
  // the address with the most. So a flood only ever displaces itself.
  ConnectionId most_dispensable() const;

 private:
  // Connections by the time of their latest request, for each user or address.
  using Parties = std::map<std::string, std::set<std::pair<Index, ConnectionId>>>;
  struct Place {
    bool known;
    std::string party;
    Index since;
  };

  void enter(ConnectionId connection_id, bool known, const std::string& party);

  std::map<ConnectionId, Place> table_;
  Parties users_, strangers_;
  Index stranger_count_ = 0;
  Index clock_ = 0;
};

}  // namespace farsolve::node
