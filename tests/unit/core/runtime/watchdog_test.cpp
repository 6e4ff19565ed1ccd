#include "core/runtime/watchdog.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <future>

#include "core/runtime/event_loop.hpp"

namespace farsolve {
namespace {

TEST(Watchdog, ASocketThatNobodyReadsDoesNotHoldUpTheLoop) {
  const std::string name = "farsolve-watchdog-" + std::to_string(::getpid());
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, name.size());
  const auto* const to = reinterpret_cast<const sockaddr*>(&address);
  const auto size = socklen_t(offsetof(sockaddr_un, sun_path) + 1 + name.size());
  const int systemd = ::socket(AF_UNIX, SOCK_DGRAM, 0);
  ASSERT_EQ(::bind(systemd, to, size), 0);
  const timeval patience{.tv_sec = 30};
  ::setsockopt(systemd, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  for (bool full = false; !full;) {
    const int sender = ::socket(AF_UNIX, SOCK_DGRAM, 0);
    full = ::sendto(sender, "x", 1, MSG_DONTWAIT, to, size) < 0;
    ::close(sender);
  }
  ::setenv("NOTIFY_SOCKET", ("@" + name).c_str(), 1);
  ::setenv("WATCHDOG_USEC", "40000", 1);
  {
    std::promise<void> went_on;
    EventLoop loop;
    feed_watchdog(loop);
    loop.post([&] { went_on.set_value(); });
    EXPECT_EQ(went_on.get_future().wait_for(Seconds(30)), std::future_status::ready);

    char sign[16] = "x";
    while (sign[0] == 'x' && ::recv(systemd, sign, sizeof sign - 1, 0) > 0) continue;
    EXPECT_STREQ(sign, "WATCHDOG=1") << "once there is room again";
    ::close(systemd);
  }
  ::unsetenv("NOTIFY_SOCKET");
  ::unsetenv("WATCHDOG_USEC");
}

}  // namespace
}  // namespace farsolve
