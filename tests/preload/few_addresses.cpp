// Preloaded into MPICH's mpiexec, which crashes on a machine with over 100 addresses, hides all but the
// first.
#include <dlfcn.h>
#include <ifaddrs.h>

// The list is one allocation, which is freed through its head.
extern "C" int getifaddrs(ifaddrs** list) noexcept {
  static const auto real = reinterpret_cast<decltype(&getifaddrs)>(dlsym(RTLD_NEXT, "getifaddrs"));
  const int outcome = real(list);
  int left = 16;
  for (ifaddrs* last = outcome == 0 ? *list : nullptr; last && last->ifa_next;) {
    const sockaddr* address = last->ifa_next->ifa_addr;
    if (address && address->sa_family != AF_PACKET && left-- > 0) {
      last = last->ifa_next;
    } else {
      last->ifa_next = last->ifa_next->ifa_next;
    }
  }
  return outcome;
}
