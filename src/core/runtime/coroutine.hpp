#pragma once

#include <boost/context/fiber.hpp>
#include <functional>

namespace farsolve {

// A function on a stack of its own, which can stop half way and be continued. Fibers are made of these.
class Coroutine {
 public:
  struct Stack {
    const void* bottom = nullptr;
    std::size_t size = 0;
  };

  // `body` must not throw, and once started must be run to its end.
  explicit Coroutine(std::function<void()> body) : body_(std::move(body)) {}
  Coroutine(const Coroutine&) = delete;

  void resume();  // from outside: returns when the body yields or ends
  void yield();   // from inside
  bool started() const { return started_; }

 private:
  // The Itanium ABI's __cxa_eh_globals. It is kept per thread, but describes one stack.
  struct ExceptionState {
    void* caught = nullptr;
    unsigned int uncaught = 0;
  };

  std::function<void()> body_;
  boost::context::fiber inside_;
  boost::context::fiber outside_;
  Stack other_stack_;  // whichever of the two is not running
  ExceptionState exceptions_;
  void* sanitizer_thread_ = nullptr;
  bool started_ = false;
};

}  // namespace farsolve
