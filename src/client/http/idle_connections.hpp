#pragma once

#include <memory>

#include "client/http/connection.hpp"

namespace farsolve::client {

// How many connections a process may have in use, and as many idle, and leave half of its files to others.
Index connections_to_spare();

// One client's connections between their requests. Each takes four files, so all clients of a process
// together keep only the latest. Any number of threads may use it.
class IdleConnections {
 public:
  IdleConnections();
  IdleConnections(const IdleConnections&) = delete;
  IdleConnections& operator=(const IdleConnections&) = delete;
  ~IdleConnections();

  // Null if there is none.
  std::unique_ptr<Connection> take(const Address& address);
  void keep(const Address& address, std::unique_ptr<Connection> connection);

 private:
  struct Pool;
  static Pool& pool_of_this_process();

  Pool& pool_;
};

}  // namespace farsolve::client
