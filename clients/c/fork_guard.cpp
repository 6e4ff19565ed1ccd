#include "core/fork_guard.hpp"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <thread>

#include "clients/c/entry.hpp"

namespace farsolve {
namespace {

using namespace std::chrono_literals;

// A lookup that takes longer is waiting for a name server, and holds no lock meanwhile.
constexpr auto kLongestLocalLookup = 50ms;

// Guards share it, and a fork has it alone. The fork goes first, or busy senders would keep it waiting.
constexpr pthread_rwlock_t kOpenGate = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t gate = kOpenGate;
thread_local int depth = 0;  // of this thread's guards. Only a signal's handler can fork under one.
std::atomic<int> lookups = 0;
std::atomic<bool> is_halted = false;

void before_fork() {
  if (depth++ > 0) return;
  pthread_rwlock_wrlock(&gate);
  const auto deadline = std::chrono::steady_clock::now() + kLongestLocalLookup;
  while (lookups > 0 && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(100us);
}

void in_parent() {
  if (--depth == 0) pthread_rwlock_unlock(&gate);
}

void in_child() {
  if (--depth > 0) return;
  gate = kOpenGate;  // the threads that were waiting at it are gone
  lookups = 0;
}

[[maybe_unused]] const int registered = pthread_atfork(before_fork, in_parent, in_child);

// Left to itself, OpenSSL would forget an ending thread later, under its locks and under no guard.
struct OpenSslThread {
  ~OpenSslThread() {
    if (is_halted) return;  // OpenSSL is gone, and the program may be waiting for this thread
    const ForkGuard guard;
    OPENSSL_thread_stop();
  }
};

// A key's destructor might run after OpenSSL's, so this needs a thread_local. glibc ends a process that lacks
// the memory to register that. Then it is left to a later guard.
void see_to_the_thread_s_end() {
  thread_local bool is_registered = false;
  if (is_registered) return;
  void* const volatile room = std::calloc(1, 4096);
  if (!room) return;
  std::free(room);
  thread_local const OpenSslThread until_the_thread_ends;
  is_registered = true;
}

}  // namespace

void c_library::halt_other_threads() { is_halted = true, before_fork(); }

ForkGuard::ForkGuard() {
  see_to_the_thread_s_end();
  if (depth++ == 0) pthread_rwlock_rdlock(&gate);
}

ForkGuard::~ForkGuard() {
  if (depth == 1) pthread_rwlock_unlock(&gate);
  --depth;
}

LookupGuard::LookupGuard() {
  const ForkGuard guard;
  ++lookups;
}

LookupGuard::~LookupGuard() { --lookups; }

}  // namespace farsolve
