#pragma once

#include <functional>
#include <map>
#include <memory>

#include "core/runtime/event_loop.hpp"
#include "net/handshake_limits.hpp"
#include "net/stream.hpp"

namespace farsolve::net {

// A port that lets in only those who prove that they belong to the cluster. When too many are waiting, the
// host that has the most loses its oldest, so strangers crowd out only each other. Lives on the loop.
class TlsListener {
 public:
  using OnAdmitted = std::function<void(Stream stream)>;

  // See listen_at(). Throws Failure.
  TlsListener(EventLoop& loop, const Address& address, tls::Context tls, HandshakeLimits limits,
              OnAdmitted on_admitted);
  TlsListener(const TlsListener&) = delete;
  ~TlsListener();

  const Address& address() const { return address_; }

 private:
  using Ticket = std::uint64_t;  // in order of arrival
  using Host = asio::ip::address;
  struct PendingConnection {
    std::shared_ptr<Stream> stream;
    Runtime::Timer deadline;
  };

  void accept();
  void greet(Socket socket, const Host& host);
  void make_room();
  void turn_away(Host host, Ticket ticket, std::string_view why);
  std::shared_ptr<Stream> take(const Host& host, Ticket ticket);

  EventLoop& loop_;
  const tls::Context tls_;
  const HandshakeLimits limits_;
  const OnAdmitted on_admitted_;
  Acceptor acceptor_;
  Address address_;
  std::map<Host, std::map<Ticket, PendingConnection>> waiting_;
  Index waiting_count_ = 0;
  Ticket next_ticket_ = 0;
  const std::shared_ptr<void> alive_ = std::make_shared<char>();
};

}  // namespace farsolve::net
