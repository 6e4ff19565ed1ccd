#include "core/runtime/watchdog.hpp"

#include <sys/socket.h>
#include <sys/un.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <cstddef>
#include <cstdlib>
#include <string_view>

namespace farsolve {
namespace {

constexpr double kSignsPerTimeout = 4;

// sd_notify() would hold up the loop while the socket is full. Its reader then has signs enough.
void give_sign_of_life() {
  constexpr std::string_view kSign = "WATCHDOG=1";
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  const std::string_view path = variable ? variable : "";
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() > sizeof address.sun_path) return;
  path.copy(address.sun_path, path.size());
  if (path.front() == '@') address.sun_path[0] = '\0';  // an abstract address
  const int sender = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (sender < 0) return;
  ::sendto(sender, kSign.data(), kSign.size(), MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&address),
           socklen_t(offsetof(sockaddr_un, sun_path) + path.size()));
  ::close(sender);
}

void feed_every(Runtime& loop, Seconds interval) {
  give_sign_of_life();
  loop.after(interval, [&loop, interval] { feed_every(loop, interval); });
}

}  // namespace

void feed_watchdog(Runtime& loop) {
  std::uint64_t timeout_us = 0;
  if (sd_watchdog_enabled(0, &timeout_us) <= 0) return;
  loop.post([&loop, timeout_us] { feed_every(loop, Seconds(1e-6 * double(timeout_us) / kSignsPerTimeout)); });
}

}  // namespace farsolve
