#include "clients/c/entry.hpp"

#include <cxxabi.h>
#include <openssl/crypto.h>

#include <atomic>
#include <boost/beast/http/field.hpp>

#include "client/http/closing.hpp"
#include "core/fork_guard.hpp"
#include "core/headroom.hpp"

namespace farsolve::c_library {
namespace {

std::atomic<bool> is_exiting = false;

// The program's remaining destructors may wait for a thread that is in a call, so they run first, while that
// can still end.
void before_openssls_cleanup() {
  client::has_lost_openssl = true;
  if (is_exiting) abi::__cxa_finalize(nullptr);
  halt_other_threads();
}

enum ThreadState : std::uintptr_t { kPrepared = 1, kLackedMemory = 2 };

// Unlike a thread_local, each of a process's first keys needs no memory.
pthread_key_t state_key;
[[gnu::constructor(101)]] void make_state_key() {
  if (pthread_key_create(&state_key, nullptr) != 0) state_key = -1;
}

std::uintptr_t state() { return reinterpret_cast<std::uintptr_t>(pthread_getspecific(state_key)); }
void set_state(std::uintptr_t state) { pthread_setspecific(state_key, reinterpret_cast<void*>(state)); }

}  // namespace

bool prepare_thread() noexcept {
  if (!(state() & kPrepared)) {
    void* const volatile room = std::malloc(16 << 10);
    if (!room) return note_lack_of_memory(), false;
    std::free(room);
    [[maybe_unused]] const volatile int uses_those_of_exceptions = std::uncaught_exceptions();
  }
  return set_state(kPrepared), true;
}

bool lacked_memory() noexcept { return state() & kLackedMemory; }

void note_lack_of_memory() noexcept { set_state(state() | kLackedMemory); }

void note_exit() noexcept { is_exiting = true; }

void prepare_process() {
  check(!client::has_lost_openssl,
        "the program is exiting, and has closed OpenSSL; make this call before that");
  const ForkGuard guard;
  [[maybe_unused]] static const bool prepared = [] {
    check_headroom(0);
    // A program may exit while blocks are being sent, and those threads use OpenSSL. It hears only its
    // first user on whether to clean up then, who may be another.
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
    if (!OPENSSL_atexit(before_openssls_cleanup)) throw std::bad_alloc();
    // Beast would make its table of names on first use, under no guard.
    boost::beast::http::to_string(boost::beast::http::field::host);
    return true;
  }();
}

}  // namespace farsolve::c_library
