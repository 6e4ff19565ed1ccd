#pragma once

#include <map>

#include "matrix/sources/source.hpp"

namespace farsolve::matrix {

// The rows and columns of a strip that come from patches, as pieces. See ChangedEntries.
class ChangedLines {
 public:
  // The whole rows are by their places, and the columns ascend. All must outlive it.
  ChangedLines(const Shape& shape, Index part, const std::map<Index, Buffer>& whole_rows,
               std::span<const Index> cols, const Buffer& in_cols);

  // A piece of the matrix before the patches, with zeros in these lines.
  void show_without_them(Piece piece, const PieceVisitor& visit) const;
  void show(const PieceVisitor& visit) const;

 private:
  const Shape& shape_;
  const Index first_row_, height_, numbers_;  // in an entry
  const std::map<Index, Buffer>& whole_rows_;
  const std::span<const double> in_cols_;
  std::map<Index, Index> cols_;  // by position: which of the changed ones
};

}  // namespace farsolve::matrix
