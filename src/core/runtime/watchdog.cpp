#include "core/runtime/watchdog.hpp"

#include <systemd/sd-daemon.h>

namespace farsolve {
namespace {

constexpr double kSignsPerTimeout = 4;

void feed_every(Runtime& loop, Seconds interval) {
  sd_notify(0, "WATCHDOG=1");
  loop.after(interval, [&loop, interval] { feed_every(loop, interval); });
}

}  // namespace

void feed_watchdog(Runtime& loop) {
  std::uint64_t timeout_us = 0;
  if (sd_watchdog_enabled(0, &timeout_us) <= 0) return;
  loop.post([&loop, timeout_us] { feed_every(loop, Seconds(1e-6 * double(timeout_us) / kSignsPerTimeout)); });
}

}  // namespace farsolve
