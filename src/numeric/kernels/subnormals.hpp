#pragma once

#include <type_traits>

#include "numeric/matrix.hpp"

#ifdef __x86_64__
#include <pmmintrin.h>
#endif

namespace farsolve::numeric {

// Where a matrix's entries decay, FP32 products fall into the subnormal range, which x86 handles in
// microcode. Beside an equilibrated matrix's rounding errors they are nothing, so they count as zero.
class FlushSubnormals {
#ifdef __x86_64__
 public:
  FlushSubnormals() { _mm_setcsr(saved_ | _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON); }
  FlushSubnormals(const FlushSubnormals&) = delete;
  ~FlushSubnormals() { _mm_setcsr(saved_); }

 private:
  unsigned saved_ = _mm_getcsr();
#endif
};

struct KeepSubnormals {};

template <class T>
inline constexpr bool kSinglePrecision = std::same_as<RealOf<T>, float>;

// How products of T's treat them, for as long as it lives.
template <class T>
using SubnormalMode = std::conditional_t<kSinglePrecision<T>, FlushSubnormals, KeepSubnormals>;

}  // namespace farsolve::numeric
