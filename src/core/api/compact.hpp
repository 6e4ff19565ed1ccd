#pragma once

#include <optional>
#include <string_view>

#include "core/buffer.hpp"
#include "core/error.hpp"

// float64 numbers as they travel, if many are zeros or were widened from float32. No bit is lost, so digests
// stay those of the float64 numbers. The compact form is a sequence of runs. Each has a little-endian 32-bit
// word, 4 · count + kind, and then its numbers:
//
//   kind 0: +0, no bytes      kind 1: −0, no bytes      kind 2: float32, normal or zero      kind 3: float64
namespace farsolve {

// Nothing if that would save too little. To find that out, it reads one number in 64.
std::optional<Buffer> compact(std::string_view numbers);

// Fails with invalid unless `compacted`, which may be anything, makes exactly `size` bytes. The caller bounds
// the size.
Result<Buffer> expand(std::string_view compacted, Bytes size);

}  // namespace farsolve
