#pragma once

#include <vector>

#include "core/runtime/fiber.hpp"
#include "net/tcp_network.hpp"
#include "net/tls/authority.hpp"

namespace farsolve::net {

inline const tls::Authority kAuthority;

inline tls::Context certified(const tls::Authority& authority = kAuthority,
                              const std::set<std::string>& hosts = {"127.0.0.1", "localhost"}) {
  return tls::Context::between_nodes(authority.issue("node", hosts, std::chrono::days(1)));
}

// A real network that keeps all that it hears. Lives in a fiber of `loop`.
struct Endpoint {
  explicit Endpoint(EventLoop& loop, TcpOptions options = {}, const Address& at = "127.0.0.1:0",
                    const tls::Context& tls = certified())
      : network(listen_tcp(loop, at, tls, options).value()), address(network->address()) {
    network->attach({[this](const Address& from, Packet packet) {
                       senders.push_back(from);
                       packets.push_back(std::move(packet));
                       changed.notify();
                     },
                     [this](const Address& peer) {
                       losses.push_back(peer);
                       changed.notify();
                     }});
  }

  void send(const Address& to, std::string header, Buffer payload = {}) {
    const Priority priority = payload.empty() ? Priority::urgent : Priority::bulk;
    network->send(to, {std::move(header), std::move(payload)}, priority);
  }

  void await(const std::function<bool()>& condition) {
    if (!changed.wait_for(Seconds(60), condition)) throw std::runtime_error("waited in vain");
  }
  void await_packets(std::size_t count) {
    await([&] { return packets.size() >= count; });
  }
  void await_loss() {
    await([&] { return !losses.empty(); });
  }

  std::unique_ptr<Network> network;
  const Address address;
  std::vector<Packet> packets;
  std::vector<Address> senders;
  std::vector<Address> losses;
  Signal changed;
};

}  // namespace farsolve::net
