#pragma once

#include <bit>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "core/units.hpp"

namespace farsolve::examples {

using Seed = std::uint64_t;

// Counter-based random numbers (SplitMix64): the k-th is computed without those before it.
class Noise {
 public:
  explicit Noise(Seed seed) : key_(mix(seed + kStep)) {}

  // An independent sequence for each k.
  Noise branch(Index k) const { return Noise(bits(k)); }

  std::uint64_t bits(Index k) const { return mix(key_ + kStep * std::uint64_t(k + 1)); }
  Index below(Index k, Index end) const { return Index(bits(k) % std::uint64_t(end)); }
  double sign(Index k) const { return bits(k) >> 63 ? -1 : 1; }

  // In [−1, 1): 52 random bits under the exponent of 2 make a number in [2, 4).
  double uniform(Index k) const {
    return std::bit_cast<double>(std::bit_cast<std::uint64_t>(2.0) | bits(k) >> 12) - 3;
  }
  double between(Index k, double low, double high) const { return low + (high - low) * (uniform(k) + 1) / 2; }

  // out[k] = uniform(k)
  void fill(std::span<double> out) const;
  std::vector<double> vector(Index n) const {
    std::vector<double> values(n);
    fill(values);
    return values;
  }

  // Not std::shuffle, whose result differs between standard libraries.
  std::vector<Index> permutation(Index n) const {
    std::vector<Index> order(n);
    std::iota(order.begin(), order.end(), 0);
    for (Index k = n - 1; k > 0; --k) std::swap(order[k], order[below(k, k + 1)]);
    return order;
  }

 private:
  static constexpr std::uint64_t kStep = 0x9e3779b97f4a7c15;

  static std::uint64_t mix(std::uint64_t z) {
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
  }

  std::uint64_t key_;
};

}  // namespace farsolve::examples
