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
  // A joining etcd believes the first list of members that it gets. While this says no, it is left to ask the
  // next peer.
  using KnowsMembers = std::function<bool()>;

  // The socket need not exist yet, but its folder must. Throws Failure.
  EtcdProxy(EventLoop& loop, const Address& address, net::tls::Context tls,
            const std::filesystem::path& socket, KnowsMembers knows_members = {});
  ~EtcdProxy();  // and the connections through it

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve::control
