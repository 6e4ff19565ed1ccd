#include "net/tls_listener.hpp"

#include <sys/resource.h>

#include "core/address.hpp"
#include "core/probe.hpp"
#include "net/listening.hpp"
#include "net/rate_limited_log.hpp"

namespace farsolve::net {
namespace {

constexpr Seconds kAcceptAgainAfter{0.05};

// Four connections to each of a thousand peers is past the usual soft limit.
void allow_many_descriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Acceptor bound_acceptor(EventLoop& loop, const Address& address) try {
  Acceptor acceptor = listen_at(loop.context(), address);
  tune_for_receiving(acceptor);
  return acceptor;
} catch (const boost::system::system_error& problem) {
  throw Failure(error(Code::unavailable, "cannot listen at {}: {}", address, problem.code().message()));
}

}  // namespace

TlsListener::TlsListener(EventLoop& loop, const Address& address, tls::Context tls, HandshakeLimits limits,
                         OnAdmitted on_admitted)
    : loop_(loop),
      tls_(std::move(tls)),
      limits_(limits),
      on_admitted_(std::move(on_admitted)),
      acceptor_(bound_acceptor(loop, address)),
      address_(fmt::format("{}:{}", split_address(address)->host, acceptor_.local_endpoint().port())) {
  allow_many_descriptors();
  accept();
}

TlsListener::~TlsListener() {
  for (const auto& [host, pendings] : waiting_) {
    for (const auto& [ticket, pending] : pendings) {
      loop_.cancel(pending.deadline);
      reset(*pending.stream);
    }
  }
}

// One in each turn of the loop, so that a flood of connections leaves room for those already let in.
void TlsListener::accept() {
  acceptor_.async_accept(while_alive(alive_, [this](ErrorCode problem, Socket socket) {
    if (problem) {
      probe("net.could_not_accept");
      loop_.after(kAcceptAgainAfter, while_alive(alive_, [this] { accept(); }));
      return;
    }
    const Host host = caller_of(socket, problem);
    if (!problem) greet(std::move(socket), host);
    accept();
  }));
}

void TlsListener::greet(Socket socket, const Host& host) {
  if (waiting_count_ >= limits_.most_waiting) make_room();
  const Ticket ticket = next_ticket_++;
  const auto stream = std::make_shared<Stream>(std::move(socket));
  const auto expire = [=, this] { turn_away(host, ticket, "it did not finish its handshake in time"); };
  waiting_[host].emplace(ticket, PendingConnection{stream, loop_.after(limits_.handshake, expire)});
  ++waiting_count_;
  send_at_once(*stream);
  stream->async_answer_handshake(tls_, while_alive(alive_, [=, this](ErrorCode problem, std::size_t) {
                                   if (!stream->lowest_layer().is_open()) return;  // turned away meanwhile
                                   if (tls::is_objection(problem))
                                     return turn_away(host, ticket, problem.message());
                                   take(host, ticket);
                                   if (!problem) on_admitted_(std::move(*stream));
                                 }));
}

void TlsListener::make_room() {
  const auto& [host, pendings] = *std::ranges::min_element(waiting_, {}, [](const auto& entry) {
    return std::pair(-std::ssize(entry.second), entry.second.begin()->first);
  });
  turn_away(host, pendings.begin()->first, "too many are waiting for a handshake");
}

void TlsListener::turn_away(Host host, Ticket ticket, std::string_view why) {
  probe("net.turned_away");
  warn_rate_limited(loop_.now(),
                    fmt::format("refused a connection from {} to {}: {}", host.to_string(), address_, why));
  ErrorCode ignored;
  take(host, ticket)->lowest_layer().close(ignored);
}

std::shared_ptr<Stream> TlsListener::take(const Host& host, Ticket ticket) {
  auto& pendings = waiting_.at(host);
  const PendingConnection pending = pendings.extract(ticket).mapped();
  if (pendings.empty()) waiting_.erase(host);
  --waiting_count_;
  loop_.cancel(pending.deadline);
  return pending.stream;
}

}  // namespace farsolve::net
