#pragma once

#include <array>
#include <boost/align/aligned_allocator.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "core/units.hpp"

// Exact sums of the bits of numbers, each times two weights. They tell matrices apart in any order.
namespace farsolve {

using WeightedSum = std::array<std::uint64_t, 4>;  // least significant first; 2^64 terms of 192 bits fit
// Aligned, so that no load of a vector spans two lines of the cache.
using LineWeights = std::vector<std::uint64_t, boost::alignment::aligned_allocator<std::uint64_t, 64>>;

// sum += outer · Σ weights[k] · ((bits(numbers[k]) + 1) mod 2^64), for fewer than 2^32 numbers.
void add_line(WeightedSum& sum, std::uint64_t outer, const std::uint64_t* weights, const double* numbers,
              Index count);
// The same for two sums at once, in less time.
void add_line(std::span<WeightedSum, 2> sums, std::array<std::uint64_t, 2> outers,
              std::array<const std::uint64_t*, 2> weights, const double* numbers, Index count);

void add_sum(WeightedSum& sum, WeightedSum more);

}  // namespace farsolve
