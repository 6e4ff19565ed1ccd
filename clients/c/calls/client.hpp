#pragma once

#include <unistd.h>

#include "client/http/failover.hpp"

namespace farsolve::c_library {

// A cluster, as a client.toml named it. Each call borrows a Failover of its own, so that it can be stopped
// alone, and leaves it with its connections to the next. Any number of threads may use it, and a forked child
// too.
class Client : public std::enable_shared_from_this<Client> {
 public:
  Client(const std::string& config, const std::string& via);
  ~Client() { close_idle(); }

  const client::Login& login() const { return login_; }
  std::shared_ptr<client::Failover> connect() const;  // one that is not given back
  std::shared_ptr<client::Failover> borrow();
  void give_back(std::shared_ptr<client::Failover> cluster);
  void close_idle();

 private:
  using Idle = std::vector<std::shared_ptr<client::Failover>>;
  template <class Change>
  void with_idle(Change change);

  std::vector<client::Endpoint> endpoints_;
  const client::Login login_;
  const bool pinned_;

  std::mutex mutex_;
  pid_t process_ = getpid();
  Idle idle_;
};

}  // namespace farsolve::c_library
