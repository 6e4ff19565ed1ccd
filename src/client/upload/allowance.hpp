#pragma once

#include "core/units.hpp"

// How much an upload may have on its way.
namespace farsolve::client {

inline constexpr Bytes kLeastUploadMemory = 256 * kMiB;

// For a sender of `size` bytes: a sixteenth of that, from `least` to 2 GiB. Parts of 16 MiB need the most, to
// fill 10 Gbit/s towards workers that each take a tenth of it. A machine with little memory gives less.
Bytes upload_memory(Bytes size, Bytes least = kLeastUploadMemory);

// What a coded upload may hold of raw rows, beside that memory. Two strips of order 250,000 just fit.
inline Bytes memory_for_coding(Bytes memory) { return memory + memory / 2; }

// How many requests, each of which has a thread, go with that memory.
Index requests_within(Bytes memory);

// How many of so many parts that fit in memory are hashed together. The others are being sent meanwhile.
Index hashed_together(Bytes part_size, Index fitting);

}  // namespace farsolve::client
