#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <initializer_list>

namespace farsolve::lapack {

// A LAPACK's integers have 4 bytes or 8, and its routines have the same names either way.
struct Integers {
  int bytes = 4;

  int64_t read(const void* number) const {
    return bytes == 4 ? *static_cast<const int32_t*>(number) : *static_cast<const int64_t*>(number);
  }
  void write(void* numbers, int64_t value, int64_t index = 0) const {
    std::memcpy(static_cast<char*>(numbers) + index * bytes, &value, bytes);
  }
};

// The routine that a call would have reached without us.
struct RealRoutine {
  // `name` is such as "dgetrf" or "LAPACKE_dgetrs". `caller` is an address in the code that has called.
  static RealRoutine find(const char* name, const void* caller);

  // Without the routine, the program ends with a message.
  template <class Result, class... Arguments>
  Result call(Arguments... arguments) const {
    if (!address) report_missing();
    return reinterpret_cast<Result (*)(Arguments...)>(address)(arguments...);
  }
  void operator()(auto... arguments) const { call<void>(arguments...); }
  [[noreturn]] void report_missing() const;
  // Ends the program if its integers, such as these, may be wider than the routine's. The others are not
  // read.
  const RealRoutine& suiting(std::initializer_list<const void*> sizes,
                             std::initializer_list<const void*> others) const;
  // By the caller's XERBLA, as LAPACK does for a bad argument.
  void raise_error(int64_t number) const;
  // Python raises it once the caller returns.
  void raise_in_python(int64_t info) const;
  // As det and lu of numpy and SciPy do. For those, ?getrf is the real one.
  bool caller_reads_factors() const;

  const char* name = nullptr;
  const void* caller = nullptr;
  void* address = nullptr;
  Integers integers;
  bool is_a_guess = false;  // the program has not loaded or named its library
  bool is_for_numpy = false, is_for_octave = false;
  bool is_for_scipy = false;            // its compiled code, which drops INFO, and not its plain wrappers
  bool is_for_mixed_precision = false;  // the caller is LAPACK's dsgesv or zcgesv
  bool is_for_lapack = false;           // or any of its routines, but for LAPACKE's
};

// One thread's latest finds for one name. A search takes longer than a small factorisation.
class RecentCallers {
 public:
  RealRoutine find(const char* name, const void* caller) {
    for (const RealRoutine& known : known_) {
      if (known.caller == caller) return known;
    }
    return known_[finds_++ % known_.size()] = RealRoutine::find(name, caller);
  }

 private:
  std::array<RealRoutine, 16> known_;
  unsigned finds_ = 0;
};

// In a routine that programs call.
#define FARSOLVE_REAL_ROUTINE(name)                      \
  [](const void* caller) {                               \
    static constinit thread_local RecentCallers callers; \
    return callers.find(name, caller);                   \
  }(__builtin_return_address(0))

}  // namespace farsolve::lapack
