#pragma once

#include <cmath>
#include <cstdint>
#include <random>
#include <vector>

#include "core/units.hpp"

namespace farsolve::simulation {

using Seed = std::uint64_t;

// Seeded choices. Not <random>'s distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(Seed seed) : bits_(seed) {}

  Seed seed() { return bits_(); }
  Index below(Index end) { return Index(bits_() % std::uint64_t(end)); }
  Index from_to(Index least, Index most) { return least + below(most - least + 1); }
  double between(double low, double high) { return low + (high - low) * double(bits_() >> 11) * 0x1p-53; }
  // Every order of magnitude is as likely as any other.
  double across(double low, double high) { return low * std::pow(high / low, between(0, 1)); }
  bool happens(double probability) { return between(0, 1) < probability; }

  template <class Range>
  auto pick(const Range& range) {
    return *std::next(std::begin(range), below(std::ssize(range)));
  }

  template <class T>
  std::vector<T> shuffled(std::vector<T> values) {
    for (Index i = std::ssize(values) - 1; i > 0; --i) std::swap(values[i], values[below(i + 1)]);
    return values;
  }

 private:
  std::mt19937_64 bits_;
};

}  // namespace farsolve::simulation
