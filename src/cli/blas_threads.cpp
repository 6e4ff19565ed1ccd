// OpenBLAS starts a thread for each core as it is loaded, and each maps 128 MiB or spins until it can. The
// program never uses them. So it shows only one core while its libraries are loaded, which leaves the
// environment of its children as it is.

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace {

cpu_set_t own_cores;
bool is_narrowed = false;

// No library is ready yet, not even one that is preloaded to stand in for these calls.
void narrow(int, char**, char**) {
  static cpu_set_t one;
  unsigned current = 0;
  if (syscall(SYS_getcpu, &current, nullptr, nullptr) != 0 ||
      syscall(SYS_sched_getaffinity, 0, sizeof own_cores, &own_cores) < 0)
    return;
  CPU_SET(current, &one);
  is_narrowed = syscall(SYS_sched_setaffinity, 0, sizeof one, &one) == 0;
}

// It runs before any library's constructor, and the next after them all, but before the program's others.
[[gnu::used, gnu::section(".preinit_array")]] void (*const before_libraries)(int, char**, char**) = narrow;

[[gnu::constructor(101)]] void widen() {
  if (is_narrowed) syscall(SYS_sched_setaffinity, 0, sizeof own_cores, &own_cores);
}

}  // namespace
