#pragma once

#include <memory>
#include <string>

#include "core/event_loop.hpp"
#include "core/network.hpp"

// For networks to compare net::listen_tcp with. They checksum each packet as it does, but never reconnect.
namespace farsolve::rivals {

// Self-signed for "localhost", in PEM, and the same for the life of the process and its children.
struct Identity {
  std::string certificate;
  std::string key;
};
const Identity& identity();

// One TLS connection for each peer and priority.
std::unique_ptr<Network> listen_tls(EventLoop& loop, const Address& address);

// What goes before a packet's sender, header and payload.
struct Prefix {
  Bytes from_size, header_size, payload_size;
  std::uint64_t checksum;
};
// The prefix, sender and header.
std::string head_of(const Address& from, const Packet& packet);
// Checks the packet and hands it over. On the loop.
void deliver(const Network::Receiver& receiver, const Prefix& prefix, const std::string& names,
             Buffer payload);

}  // namespace farsolve::rivals
