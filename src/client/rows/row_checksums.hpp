#pragma once

#include <cstdint>

#include "client/rows/array_view.hpp"

namespace farsolve::client {

// SplitMix64, which takes distinct words to distinct words, and spreads each bit over all.
inline constexpr std::uint64_t kScatterStep = 0x9e3779b97f4a7c15;
constexpr std::uint64_t scattered(std::uint64_t z) {
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return z ^ (z >> 31);
}

// A row's checksum is Σ scattered(bits(number j) + j · kScatterStep) modulo 2^64. So it does not depend on
// the blocks that the row is read in. A change of one number always shows, and any other accident all but
// always. This adds a block's terms to the checksums of its rows.
void add_to_checksums(const ArrayView& block, Index first_col, std::span<std::uint64_t> checksums);

}  // namespace farsolve::client
