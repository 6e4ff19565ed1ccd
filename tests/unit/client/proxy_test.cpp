#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "client/http/connection.hpp"

namespace farsolve::client {
namespace {

// Its kernel takes the connection and the request, as a proxy's does while the line behind it is dead.
TEST(Proxy, ItsOwnAcknowledgementsAreNoSignOfTheLine) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener, reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(listen(listener, 1), 0);
  getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size);
  const Address own = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  Login login;
  login.office.proxy = Proxy{own};

  const auto line = std::make_shared<Line>();
  const Instant before = std::chrono::steady_clock::now() - Seconds(1);
  EXPECT_FALSE(Connection(own, login, line).open({.silence = Seconds(0.05)}));
  EXPECT_TRUE(line->is_silent_since(before));
  close(listener);
}

TEST(Proxy, OneTunnelAtATimeTriesAPasswordUntilItIsTaken) {
  const auto at = [](double seconds) { return Instant(Seconds(seconds)); };
  ProxyLogin login;
  EXPECT_TRUE(login.take_turn(at(1)));
  EXPECT_FALSE(login.take_turn(at(1.5)));
  login.note_reply(/*is_refusal=*/true, at(2));
  EXPECT_FALSE(login.take_turn(at(200)));
  EXPECT_TRUE(login.take_turn(at(400)));
  login.note_reply(/*is_refusal=*/false, at(400));
  EXPECT_TRUE(login.take_turn(at(400)) && login.take_turn(at(400)));
  login.note_reply(/*is_refusal=*/true, at(500));
  EXPECT_FALSE(login.take_turn(at(505)));
  EXPECT_TRUE(login.take_turn(at(520)));
}

}  // namespace
}  // namespace farsolve::client
