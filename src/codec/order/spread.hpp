#pragma once

#include <algorithm>
#include <vector>

#include "core/units.hpp"

namespace farsolve::codec {

// Up to `most` of the numbers below n, rising. They are evenly spread, but have no period that the unknowns
// of a node could share. Another salt gives others.
inline std::vector<Index> spread(Index n, Index most, Index salt = 0) {
  const Index count = std::min(n, most);
  std::vector<Index> sample;
  for (Index k = 0; k < count; ++k) {
    const Index first = k * n / count, end = (k + 1) * n / count;
    std::uint64_t random = std::uint64_t(k + salt + 1) * 0x9e3779b97f4a7c15;
    random = (random ^ random >> 32) * 0x9e3779b97f4a7c15;
    sample.push_back(first + Index(random >> 32) % (end - first));
  }
  return sample;
}

}  // namespace farsolve::codec
