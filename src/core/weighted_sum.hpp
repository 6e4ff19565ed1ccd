#pragma once

#include <array>
#include <cstdint>

#include "core/units.hpp"

// Exact sums of the bits of numbers, each times two weights. They tell matrices apart in any order.
namespace farsolve {

using WeightedSum = std::array<std::uint64_t, 4>;  // least significant first; 2^64 terms of 192 bits fit

// sum += outer · Σ weights[k] · ((bits(numbers[k]) + 1) mod 2^64), for fewer than 2^32 numbers.
void add_line(WeightedSum& sum, std::uint64_t outer, const std::uint64_t* weights, const double* numbers,
              Index count);

void add_sum(WeightedSum& sum, WeightedSum more);

}  // namespace farsolve
