#pragma once

#include <array>

#include "codec/low_rank/scales.hpp"

namespace farsolve::codec {

// The entries of a tile in a few rows and columns, divided by their scales, minus the terms found so far.
// They tell how large the error is, and where.
class Sample {
 public:
  static constexpr Index kSide = 32;

  Sample(ConstTile tile, const Scales& scales);

  double share_not_zero() const { return share_not_zero_; }
  // Those with the largest errors first.
  std::array<Index, kSide> worst_rows(Index count) const;

  // Subtracts u·v. The pivot's row and column are then exact, and say nothing of the others.
  void subtract(const double* u, const double* v, Index pivot_row, Index pivot_col);

  struct Error {
    Index witnesses;  // numbers that still count
    double noise;     // their errors' mean log₂
    double bits;      // and how far that is above their last places
  };
  Error error() const;

 private:
  const Index parts_, width_;  // numbers in an entry, and in a row of the sample
  std::array<Index, kSide> rows_, cols_;
  alignas(64) std::array<double, 2 * kSide * kSide> rest_;
  alignas(64) std::array<double, 2 * kSide * kSide> last_places_;  // 0 for a number that does not count
  double share_not_zero_ = 0;
};

// Where the largest modulus is, judged by its leading bits. The count is at most 65,536.
Index place_of_largest(const double* x, Index count);

}  // namespace farsolve::codec
