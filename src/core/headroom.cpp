#include "core/headroom.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <new>

namespace farsolve {
namespace {

constexpr Bytes kReserve = 16 * kMiB;

Bytes limit_on(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? Bytes(std::min<rlim_t>(limit.rlim_cur, kNoLimit)) : kNoLimit;
}

}  // namespace

// It allocates nothing. A trial mapping would take the room from other threads while it lasted.
Bytes headroom() {
  const Bytes most_mapped = limit_on(RLIMIT_AS), most_data = limit_on(RLIMIT_DATA);
  if (most_mapped == kNoLimit && most_data == kNoLimit) return kNoLimit;
  const int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  if (file < 0) return kNoLimit;
  char text[256] = {};
  long mapped = 0, data = 0;
  const bool known = read(file, text, sizeof text - 1) > 0 &&
                     std::sscanf(text, "%ld %*d %*d %*d %*d %ld", &mapped, &data) == 2;
  close(file);
  return known ? std::min(most_mapped - mapped * getpagesize(), most_data - data * getpagesize()) : kNoLimit;
}

void check_headroom(Bytes size) {
  if (headroom() < size + kReserve) throw std::bad_alloc();
}

}  // namespace farsolve
