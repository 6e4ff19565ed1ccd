#include "core/busy_cores.hpp"

#include <ctime>
#include <fstream>
#include <string>
#include <utility>

namespace farsolve {
namespace {

constexpr Seconds kInterval{0.25};  // the kernel counts in hundredths of a second
constexpr double kMostOwnShare = 0.5, kLeastIdleShare = 0.25;

}  // namespace

bool CoreMeter::operator()() {
  if (Instant(std::chrono::steady_clock::now()) - last_.at < kInterval) return busy_;
  const Reading before = std::exchange(last_, read());
  busy_ = last_.own - before.own > kMostOwnShare * double(threads_) * (last_.at - before.at) ||
          last_.idle_ticks - before.idle_ticks < kLeastIdleShare * (last_.all_ticks - before.all_ticks);
  return busy_;
}

CoreMeter::Reading CoreMeter::read() {
  Reading reading{std::chrono::steady_clock::now(), Seconds(double(std::clock()) / CLOCKS_PER_SEC)};
  std::ifstream stat("/proc/stat");
  std::string name;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupts = 0, soft_interrupts = 0,
         stolen = 0;
  if (!(stat >> name >> user >> nice >> system >> idle >> io_wait >> interrupts >> soft_interrupts >> stolen))
    return reading;
  reading.idle_ticks = idle + io_wait;
  reading.all_ticks = reading.idle_ticks + user + nice + system + interrupts + soft_interrupts + stolen;
  return reading;
}

}  // namespace farsolve
