#pragma once

#include <vector>

#include "core/units.hpp"

extern "C" [[gnu::weak]] void* blas_memory_alloc(int position);
extern "C" [[gnu::weak]] void blas_memory_free(void* buffer);

namespace farsolve::numeric::blas {

// OpenBLAS maps so much for each call that is under way, and keeps it. If it cannot, it tries for ever.
inline constexpr Bytes kBufferBytes = 129 * kMiB;

// So under a limit on the address space, the buffers are mapped while there is room.
inline void reserve_buffers(Index threads) {
  if (blas_memory_alloc == nullptr || blas_memory_free == nullptr) return;
  std::vector<void*> buffers(threads);
  for (void*& buffer : buffers) buffer = blas_memory_alloc(0);
  for (void* buffer : buffers) blas_memory_free(buffer);
}

}  // namespace farsolve::numeric::blas
