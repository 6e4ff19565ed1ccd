#pragma once

namespace farsolve {

// A program may fork while the C library's threads are at work, and a lock that one of them holds then stays
// locked in the child for ever. So whatever takes a lock of the whole process, OpenSSL's or a static's among
// them, does so under one of these guards. Our own programs do not fork in that way, and their guards are
// empty.
#ifdef FARSOLVE_C_LIBRARY

// A fork waits until there is none. They may nest. Under one, wait for nothing but locks that are never taken
// without one, and call no code of the user's.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard();
};

// For looking up a name, which takes locks and may also wait for the network. A fork waits only a moment.
class LookupGuard {
 public:
  LookupGuard();
  LookupGuard(const LookupGuard&) = delete;
  ~LookupGuard();
};

#else

struct [[maybe_unused]] ForkGuard {};
struct [[maybe_unused]] LookupGuard {};

#endif

}  // namespace farsolve
