#include "control/voter/precedence.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace farsolve::control {

constexpr int kNiceness = -15;  // as LimitNICE in the systemd unit

void take_precedence() {
  if (getpriority(PRIO_PROCESS, 0) > kNiceness && setpriority(PRIO_PROCESS, 0, kNiceness) != 0) {
    return spdlog::info(
        "This voter may not set its niceness to {}. If its machine's cores are all busy, it "
        "may answer late",
        kNiceness);
  }
  // Linux may first divide the cores among sessions. A session that is not the voter's own is left alone.
  if (getsid(0) == getpid()) std::ofstream("/proc/self/autogroup") << kNiceness;
}

}  // namespace farsolve::control
