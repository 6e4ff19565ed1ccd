#pragma once

#include <cfenv>

#include "clients/c/farsolve.h"
#include "core/error.hpp"
#include "core/per_thread.hpp"

// What every function of the library does on its way in and out.
namespace farsolve::c_library {

inline const PerThread<std::string> message;

// If static_thread_storage.cpp has found no place, glibc allocates a thread's variables at their first use,
// and ends a process that lacks the memory. So this comes before any such use, and before any exception.
// Returns whether the call may go on.
bool prepare_thread() noexcept;
// Of this thread's latest call. Then there may be none for a message either.
bool lacked_memory() noexcept;
void note_lack_of_memory() noexcept;

struct Singular {
  std::string why;
};

inline void check(bool holds, const char* otherwise) {
  if (!holds) throw Failure({Code::invalid, otherwise});
}

// Before the first connection. It does its work once.
void prepare_process();

// From a handler of exit(). It comes before OpenSSL's, if that has one.
void note_exit() noexcept;

// Returns once no other thread is under a ForkGuard. Each then stays at its next one until the process ends.
void halt_other_threads();

// The caller's rounding mode would change the numbers that are read from a reply, such as the time that tells
// one job from another. So a call, and each thread that it starts, has the default one, and no traps.
class OwnArithmetic {
 public:
  OwnArithmetic() { enter(); }
  ~OwnArithmetic() { leave(); }

  static void enter() { std::fegetenv(&callers_), std::fesetenv(FE_DFL_ENV); }
  static void leave() { std::fesetenv(&callers_); }

 private:
  static inline thread_local std::fenv_t callers_;
};

// For a callback.
struct CallersArithmetic {
  CallersArithmetic() { OwnArithmetic::leave(); }
  ~CallersArithmetic() { OwnArithmetic::enter(); }
};

template <class Body>
int as_code(Body body) noexcept try {
  if (!prepare_thread()) return FARSOLVE_UNAVAILABLE;
  const OwnArithmetic arithmetic;
  try {
    std::string warning;
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
    } else {
      warning = body();
    }
    *message = warning;
    return FARSOLVE_OK;
  } catch (const Failure& failure) {
    *message = failure.error.message;
    return failure.error.code == Code::incomplete ? FARSOLVE_INCOMPLETE : exit_code_of(failure.error.code);
  } catch (const Singular& singular) {
    *message = singular.why;
    return FARSOLVE_SINGULAR;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& problem) {
    *message = fmt::format("the call could not be completed: {}", problem.what());
    return FARSOLVE_UNAVAILABLE;
  }
} catch (const std::bad_alloc&) {
  note_lack_of_memory();
  return FARSOLVE_UNAVAILABLE;
}

}  // namespace farsolve::c_library
