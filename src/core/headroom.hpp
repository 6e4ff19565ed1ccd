#pragma once

#include <limits>

#include "core/units.hpp"

namespace farsolve {

// Under `ulimit -v` or `ulimit -d`, a client must never take the last of its memory. The C library, OpenSSL
// and the destructor of a JSON document end the process if they cannot get a few bytes (journal/0969).

inline constexpr Bytes kNoLimit = std::numeric_limits<Bytes>::max();

// How much more this process may map, or kNoLimit.
Bytes headroom();

// Throws std::bad_alloc unless `size` more would leave enough for small allocations.
void check_headroom(Bytes size);

}  // namespace farsolve
