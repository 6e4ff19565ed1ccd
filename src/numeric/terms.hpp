#pragma once

#include <span>
#include <vector>

#include "numeric/cache.hpp"

namespace farsolve::numeric {

// Cuts and gathers the terms of a sum of products into batches, each of which is one pass over C. A batch is
// at most `most` deep, when each of its terms is padded to a multiple of `grain`.
template <class Term>
std::vector<std::vector<Term>> batches_of(std::span<const Term> terms, Index most, Index grain) {
  std::vector<std::vector<Term>> batches;
  Index room = 0;
  for (const auto& [a, b] : terms) {
    const Index depth = a.cols;
    if (depth == 0) continue;
    const Index piece = piece_size(depth, most, grain);
    for (Index k = 0; k < depth; k += piece) {
      if (piece > room) batches.emplace_back(), room = most;
      batches.back().push_back({a.clipped(0, k, kAll, piece), b.clipped(k, 0, piece, kAll)});
      room -= piece;
    }
  }
  return batches;
}

}  // namespace farsolve::numeric
