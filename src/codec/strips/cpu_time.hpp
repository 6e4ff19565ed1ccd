#pragma once

#include <ctime>

namespace farsolve::codec {

// Unlike a clock, it does not count the time that others have the core.
inline double thread_cpu_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return double(time.tv_sec) + 1e-9 * double(time.tv_nsec);
}

}  // namespace farsolve::codec
