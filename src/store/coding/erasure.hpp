#pragma once

#include <map>
#include <vector>

#include "core/buffer.hpp"

// A systematic Reed-Solomon code. A fragment depends only on the block, on how many fragments are
// needed, and on its own number, so fragments made at different times and places fit together.
namespace farsolve::store {

// Fragment numbers are the elements of GF(2^16). Those below kNarrowWidth are its subfield GF(2^8), in which
// the arithmetic is twice as fast.
inline constexpr int kCodeWidth = 65536;
inline constexpr int kNarrowWidth = 256;

Bytes fragment_size(Bytes block_size, int needed);

// The fragments with these numbers. Those below `needed` are stretches of the block itself.
std::vector<Buffer> encode(const Buffer& block, int needed, const std::vector<int>& numbers);

// The block, from exactly as many fragments as are needed, by number.
Buffer decode(const std::map<int, Buffer>& fragments, Bytes block_size);

}  // namespace farsolve::store
