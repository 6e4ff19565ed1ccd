#pragma once

#include <vector>

#include "core/buffer.hpp"

namespace farsolve::numeric::low_rank {

// How a matrix is permuted and cut into square blocks of tiles. A *position* is a row or column of the
// permuted matrix. Step k of the factorisation eliminates block k.
struct Tiling {
  std::vector<Index> rows;     // of A, by position
  std::vector<Index> columns;  // likewise
  std::vector<Index> starts;   // the first position of each block, and then n

  // Keeps the order of the rows and columns.
  static Tiling natural(Index n, Index width);

  Index n() const { return std::ssize(rows); }
  Index blocks() const { return std::ssize(starts) - 1; }
  Index width(Index block) const { return starts[block + 1] - starts[block]; }
  Index block_of(Index position) const;

  Buffer encode() const;
  // Throws Failure unless the bytes are a tiling of an n x n matrix.
  static Tiling decode(Index n, const Buffer& bytes);
};

// inverse[permutation[i]] = i
std::vector<Index> inverse_of(const std::vector<Index>& permutation);

}  // namespace farsolve::numeric::low_rank
