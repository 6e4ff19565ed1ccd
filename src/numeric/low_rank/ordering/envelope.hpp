#pragma once

#include "numeric/scaling.hpp"

namespace farsolve::numeric::low_rank {

// Bounds on the entries of some rows that come in tiles: |a(i, j)|·2^w(i) ≤ ρ(i)·γ(j) in each tile. They are
// found before the columns' scales are known, and are as tight in any. A complex entry counts as |re| + |im|.
class Envelope {
 public:
  // Given exponents w that bring the rows' largest entries to about 1.
  explicit Envelope(std::vector<int> row_exponents = {}) : row_exponents_(std::move(row_exponents)) {}

  // The tiles come from left to right.
  template <Entry E>
  void add(RowBlock<E> tile);
  // For each row and tile, in the scaling, in which the rows begin at `first_row`.
  Matrix<double> bounds(const Scaling& scaling, Index first_row) const;
  Bytes bytes() const { return Bytes(sizeof(float) * (of_rows_.size() + of_columns_.size())); }

 private:
  std::vector<int> row_exponents_;
  std::vector<float> of_rows_, of_columns_;  // ρ, tile after tile, and γ
  std::vector<Index> starts_{0};             // of the tiles
};

}  // namespace farsolve::numeric::low_rank
