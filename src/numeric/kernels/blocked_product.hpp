#pragma once

#include "numeric/kernels/cache.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::numeric {

// C -= A·B, in the loops of Goto and van de Geijn, "Anatomy of high-performance matrix
// multiplication", ACM TOMS 34 (2008). A block of A stays packed in the second-level cache while B and C pass
// by, a few columns at a time. How an entry is rounded depends on A's width, not on C's shape.
//
// The Unit packs kHeight rows of A, or kWidth columns of B, into a run of memory, in the order of their
// depth, which it pads to a multiple of kGrain. Its subtract() multiplies runs of A by one of B.
template <class T, class Unit>
class BlockedProduct {
 public:
  static void subtract(View<T> c, In<T> a, In<T> b) {
    if (c.rows == 0 || c.cols == 0 || a.cols == 0) return;
    const Index depth = piece_size(a.cols, kMostDepth, Unit::kGrain);
    BlockedProduct product(c, depth);
    for (Index j = 0; j < c.cols; j += product.width_) {
      for (Index k = 0; k < a.cols; k += depth) {
        for (Index i = 0; i < c.rows; i += product.height_)
          product.subtract_block(i, j, a.clipped(0, k, kAll, depth), b.clipped(k, 0, depth, kAll));
      }
    }
  }

 private:
  static constexpr Index kMostDepth = 512, kMostWidth = 2048;

  BlockedProduct(View<T> c, Index depth)
      : c_(c),
        height_(piece_size(c.rows, Unit::kBlockBytes / (depth * Bytes(sizeof(T))), Unit::kHeight)),
        width_(keeps_right() ? piece_size(c.cols, kMostWidth, Unit::kWidth) : c.cols),
        left_(padded_stride<T>(Unit::kHeight * depth), height_ / Unit::kHeight),
        right_(Unit::kWidth * depth, keeps_right() ? width_ / Unit::kWidth : 1) {}

  // The top block packs B as it goes, and keeps it for any below.
  bool keeps_right() const { return c_.rows > height_; }

  void subtract_block(Index top, Index first_col, In<T> a, In<T> b) {
    const View<T> c = c_.clipped(top, first_col, height_, width_);
    const Index depth = round_up(a.cols, Unit::kGrain);
    Unit::pack_left(a.row_range(top, top + c.rows), left_.row_range(0, Unit::kHeight * depth));
    for (Index j = 0; j < c.cols; j += Unit::kWidth) {
      const Index run = keeps_right() ? j / Unit::kWidth : 0;
      next_.clear();
      if (top == 0) pack_right(b, first_col + j, right_.column(run));
      next_.add(right_.clipped(0, run + 1, Unit::kWidth * depth, 1));
      next_.add(c.clipped(0, j + Unit::kWidth, kAll, Unit::kWidth));
      Unit::subtract(c.clipped(0, j, kAll, Unit::kWidth), left_, right_.column(run), depth, next_);
    }
  }

  void pack_right(In<T> b, Index j, T* run) {
    Unit::pack_right(b.clipped(0, j, kAll, Unit::kWidth), run);
    next_.add(b.clipped(0, j + Unit::kWidth, kAll, Unit::kWidth));
  }

  const View<T> c_;
  const Index height_, width_;
  const Matrix<T> left_, right_;  // a run in each column
  Prefetcher next_;
};

}  // namespace farsolve::numeric
