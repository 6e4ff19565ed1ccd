// The wall clock reads an hour later than the kernel's. So each wait until a time of day lasts an hour too
// long, as one does during which the clock is set back.

#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int outcome = int(syscall(SYS_clock_gettime, clock, time));
  if (outcome == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += 3600;
  return outcome;
}

extern "C" int gettimeofday(timeval* time, void*) noexcept {
  timespec exact{};
  const int outcome = clock_gettime(CLOCK_REALTIME, &exact);
  *time = {exact.tv_sec, exact.tv_nsec / 1000};
  return outcome;
}
