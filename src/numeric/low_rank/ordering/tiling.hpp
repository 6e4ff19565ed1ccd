#pragma once

#include <vector>

#include "core/buffer.hpp"

namespace farsolve::numeric::low_rank {

// A *group* is a run of positions within one block, of unknowns that lie close together. However wide the
// blocks are, it has no more than about 600. The groups are the leaves of a binary tree, in order.
struct Groups {
  // So many of the largest entries of one's rows lie in the other's columns, both ways together.
  struct Contact {
    Index first, second;  // first < second
    Index weight;
  };

  std::vector<Index> starts;      // the first position of each, and then n
  std::vector<Index> depths;      // of the node of the tree that parts group g from group g + 1
  std::vector<Contact> contacts;  // sorted

  Index size() const { return std::max<Index>(0, std::ssize(starts) - 1); }
  // The node over the groups from `first` to before `end`, at least two, has its children part here.
  Index middle(Index first, Index end) const;
};

// How a matrix is permuted and cut into square blocks of tiles. A *position* is a row or column of the
// permuted matrix. Step k of the factorisation eliminates block k.
struct Tiling {
  std::vector<Index> rows;     // of A, by position
  std::vector<Index> columns;  // likewise
  std::vector<Index> starts;   // the first position of each block, and then n
  Groups groups = {};          // none, unless the entries have shown which unknowns touch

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
