#pragma once

#include "matrix/rows.hpp"
#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/fine/tile_packer.hpp"

namespace farsolve::job::low_rank {

// Reads a coded matrix's parts only as exactly as runs need them. Of most tiles that is the first few terms
// of their own factors, so no residual is decoded. What it shows depends on the slabs' bytes, the analysis
// and the accuracy, and on nothing else.
class NearTiles {
 public:
  // The rows must outlive it.
  NearTiles(const matrix::Rows& rows, const numeric::low_rank::Analysis& analysis,
            const numeric::low_rank::Accuracy& accuracy);

  // Off the loop, from left to right. A tile's entries last only for the call. Waits in a fiber, and throws
  // Failure.
  template <numeric::Entry E>
  using Visit = std::function<void(Index first_col, const numeric::low_rank::NearTile<E>& tile)>;
  template <numeric::Entry E>
  void scan(const matrix::Part& part, const Visit<E>& visit) const;

 private:
  template <numeric::Entry E>
  class Assembly;
  // Of the rows or the columns, by their stored positions.
  struct Side {
    std::vector<double> factors;  // of the balancing
    std::vector<double> weights;  // of errors: a row of a piece may err by a norm of 1
  };

  const matrix::Rows& rows_;
  Side of_rows_, of_cols_;
  bool has_extreme_scales_ = false;
};

}  // namespace farsolve::job::low_rank
