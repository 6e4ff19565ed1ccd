#pragma once

#include <cfenv>

namespace farsolve::codec {

// While it lives, this thread rounds to nearest, keeps subnormal numbers and traps nothing, whatever the
// caller has set. Then the caller's settings and flags come back.
class DefaultArithmetic {
 public:
  DefaultArithmetic() { std::fegetenv(&callers_), std::fesetenv(FE_DFL_ENV); }
  ~DefaultArithmetic() { std::fesetenv(&callers_); }
  DefaultArithmetic(const DefaultArithmetic&) = delete;
  DefaultArithmetic& operator=(const DefaultArithmetic&) = delete;

 private:
  std::fenv_t callers_;
};

}  // namespace farsolve::codec
