#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "core/runtime/event_loop.hpp"
#include "net/tls/context.hpp"

namespace farsolve::control {

// Stands at one of etcd's ports, and passes the connections of nodes on to a local socket where etcd really
// listens. etcd's own ports would wait for any number of strangers, for ever. Lives on the loop.
class EtcdProxy {
 public:
  // Decides, on the loop and perhaps later, whether a connection may carry the raft messages of the member
  // with that peer URL.
  using Gate = std::function<void(const std::string& url, std::function<void(bool admitted)> decide)>;

  // The socket need not exist yet, but its folder must. Throws Failure.
  EtcdProxy(EventLoop& loop, const Address& address, net::tls::Context tls,
            const std::filesystem::path& socket, Gate gate = {});
  ~EtcdProxy();  // and the connections through it

  // Closes the connections on which the member with that peer URL has named itself to the gate.
  void hang_up_on(const std::string& url);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve::control
