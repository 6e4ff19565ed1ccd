#pragma once

#include "codec/kernels/kernels.hpp"

// The kernels are compiled once for each kind of processor. The including file defines FARSOLVE_TARGET, the
// type Vector of kLanes doubles, kVectorsInPatch, swap_pairs(x), and fused(a, b, c) = a·b + c with one
// rounding.
#define FARSOLVE_INLINE FARSOLVE_TARGET [[gnu::always_inline]] inline

namespace farsolve::codec {
namespace {

using Words [[gnu::vector_size(sizeof(Vector))]] = Word;
using Smalls [[gnu::vector_size(sizeof(Vector))]] = Small;

template <class T>
FARSOLVE_INLINE T load(const void* from) {
  T x;
  std::memcpy(&x, from, sizeof x);
  return x;
}

template <class T>
FARSOLVE_INLINE void store(void* to, T x) {
  std::memcpy(to, &x, sizeof x);
}

FARSOLVE_INLINE Vector everywhere(double x) { return x - Vector{}; }

}  // namespace
}  // namespace farsolve::codec
