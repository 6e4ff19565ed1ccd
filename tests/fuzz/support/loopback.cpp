#include "tests/fuzz/support/loopback.hpp"

#include <netinet/in.h>
#include <unistd.h>

#include <deque>

#include "core/address.hpp"
#include "core/error.hpp"

namespace farsolve::fuzz {
namespace {

sockaddr_in on_loopback(int port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }

void say_last_words(int socket, std::string_view bytes) {
  ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  ::shutdown(socket, SHUT_WR);
}

void reset(int socket) {
  const linger at_once{1, 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  ::close(socket);
}

}  // namespace

std::string converse(const Address& address, std::string_view bytes) {
  const sockaddr_in where = on_loopback(split_address(address).value().port);
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  while (::connect(socket, reinterpret_cast<const sockaddr*>(&where), sizeof where) != 0 && errno != EISCONN)
    require(errno == EINTR || errno == EALREADY, "the server listens");
  say_last_words(socket, bytes);
  std::string heard;
  char piece[4096];
  for (ssize_t size; (size = ::read(socket, piece, sizeof piece)) > 0;) heard.append(piece, size);
  reset(socket);
  return heard;
}

Listener::Listener() : socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
  sockaddr_in where = on_loopback(0);
  socklen_t size = sizeof where;
  auto* const name = reinterpret_cast<sockaddr*>(&where);
  require(::bind(socket_, name, size) == 0 && ::listen(socket_, SOMAXCONN) == 0 &&
              ::getsockname(socket_, name, &size) == 0,
          "a port is free");
  address_ = fmt::format("127.0.0.1:{}", ntohs(where.sin_port));
}

Listener::~Listener() { ::close(socket_); }

void Listener::answer_for_ever(const std::function<std::string()>& reply) const {
  // A connection stays open until its client has surely read the reply.
  constexpr std::size_t kLingering = 64;
  for (std::deque<int> answered;;) {
    const int socket = answered.emplace_back(::accept(socket_, nullptr, nullptr));
    if (char first = 0; ::read(socket, &first, 1) == 1) say_last_words(socket, reply());
    if (answered.size() > kLingering) reset(answered.front()), answered.pop_front();
  }
}

}  // namespace farsolve::fuzz
