#pragma once

namespace farsolve {

// ISA-L returns with the upper halves of the vector registers in use. Until they are cleared, the thread's
// 128-bit code waits on them, and runs up to three times more slowly (journal/1220). Call this after it.
inline void clear_vector_state() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper" ::: "memory");
#endif
}

}  // namespace farsolve
