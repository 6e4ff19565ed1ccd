#pragma once

#include <span>
#include <vector>

#include "numeric/cache.hpp"
#include "numeric/kernels.hpp"

namespace farsolve::numeric {

// C -= A₁·B₁ + A₂·B₂ + …, in the loops of Goto and van de Geijn, "Anatomy of high-performance matrix
// multiplication", ACM TOMS 34 (2008). A block of A stays packed in the second-level cache while B and C pass
// by, a few columns at a time. How an entry is rounded depends on the terms' depths, not on C's shape.
//
// The Unit packs kHeight rows of A, or kWidth columns of B, into a run of memory, in the order of their
// depth, which it pads to a multiple of kGrain. Its subtract() multiplies runs of A by one of B.
template <class T, class Unit>
class BlockedProduct {
 public:
  using Terms = std::span<const Product<T>>;

  static void subtract(View<T> c, Terms terms) {
    const Index depth = std::min(depth_of(terms), kMostDepth);
    if (c.rows == 0 || c.cols == 0 || depth == 0) return;
    BlockedProduct product(c, depth);
    const auto batches = batches_of(terms);
    for (Index j = 0; j < c.cols; j += product.width_) {
      for (const Terms batch : batches) {
        for (Index i = 0; i < c.rows; i += product.height_) product.subtract_block(i, j, batch);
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

  static Index padded(Index depth) { return round_up(depth, Unit::kGrain); }

  static Index depth_of(Terms terms) {
    Index depth = 0;
    for (const Product<T>& term : terms) depth += padded(term.a.cols);
    return depth;
  }

  // Cuts deep terms and gathers shallow ones. Each batch is one pass over C.
  static std::vector<std::vector<Product<T>>> batches_of(Terms terms) {
    std::vector<std::vector<Product<T>>> batches;
    Index room = 0;
    for (const auto& [a, b] : terms) {
      if (a.cols == 0) continue;
      const Index piece = piece_size(a.cols, kMostDepth, Unit::kGrain);
      for (Index k = 0; k < a.cols; k += piece) {
        if (piece > room) batches.emplace_back(), room = kMostDepth;
        batches.back().push_back({a.clipped(0, k, kAll, piece), b.clipped(k, 0, piece, kAll)});
        room -= piece;
      }
    }
    return batches;
  }

  void subtract_block(Index top, Index first_col, Terms batch) {
    const View<T> c = c_.clipped(top, first_col, height_, width_);
    Index depth = 0;
    for (const Product<T>& term : batch) {
      Unit::pack_left(term.a.row_range(top, top + c.rows),
                      left_.block(Unit::kHeight * depth, 0, Unit::kHeight * padded(term.a.cols), left_.cols));
      depth += padded(term.a.cols);
    }
    for (Index j = 0; j < c.cols; j += Unit::kWidth) {
      const Index run = keeps_right() ? j / Unit::kWidth : 0;
      next_.clear();
      if (top == 0) pack_right(batch, first_col + j, right_.column(run));
      next_.add(right_.clipped(0, run + 1, Unit::kWidth * depth, 1));
      next_.add(c.clipped(0, j + Unit::kWidth, kAll, Unit::kWidth));
      Unit::subtract(c.clipped(0, j, kAll, Unit::kWidth), left_, right_.column(run), depth, next_);
    }
  }

  void pack_right(Terms batch, Index j, T* run) {
    for (const Product<T>& term : batch) {
      Unit::pack_right(term.b.clipped(0, j, kAll, Unit::kWidth), run);
      run += Unit::kWidth * padded(term.b.rows);
      next_.add(term.b.clipped(0, j + Unit::kWidth, kAll, Unit::kWidth));
    }
  }

  const View<T> c_;
  const Index height_, width_;
  const Matrix<T> left_, right_;  // a run in each column
  Prefetcher next_;
};

}  // namespace farsolve::numeric
