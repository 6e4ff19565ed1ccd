#pragma once

#include <atomic>

#include "numeric/low_rank/cross/places.hpp"
#include "numeric/low_rank/cross/tiled_entries.hpp"
#include "numeric/low_rank/fine/tile_keeper.hpp"

namespace farsolve::numeric::low_rank {

// Compresses a strip of a computed matrix from a part of its entries. Tiles whose blocks lie near each other
// are evaluated whole, and the others by cross approximation. That may miss entries, which costs refinement
// time or ends the attempt: the gate sees all of them. The result depends on nothing but the entries and the
// arguments, and a call whose `fill` has thrown may be made again.
template <Entry E>
class CrossStrip {
 public:
  // The analysis and the points must outlive it.
  CrossStrip(const Analysis& analysis, std::span<const Point> points, Index strip, Accuracy accuracy);

  // Takes the diagonal tile, tries a few far ones, and finds how far the near field reaches. Returns false if
  // not even the far tiles compress.
  bool begin(const Fill& fill);
  // Then once for each tile. Any number of threads may call it at once.
  void work(const Fill& fill, Index column);

  // Some tile has far larger entries than the estimated scales allow.
  bool is_misscaled() const { return misscaled_; }
  Index evaluated_entries() const { return evaluated_; }
  Strip result() && { return std::move(keeper_).result(); }

 private:
  Fill counting(const Fill& fill);
  // The transpose, with room below it.
  Matrix<E> evaluate_whole(const Fill& fill, Index column);
  Cross<E> approximate(const Fill& fill, Index column) const;
  bool choose_digits(const Fill& fill, std::span<const Index> far);
  void take_near_field(const Fill& fill, std::span<const Index> far);
  // Unless it has too few digits.
  bool keep(Index column, const Cross<E>& cross);
  std::vector<Index> rows_nearest_to(Index column) const;
  std::span<const Index> all_of(Index block) const { return std::span(counted_).first(tiling_.width(block)); }

  const Analysis& analysis_;
  const Tiling& tiling_;
  const std::span<const Point> points_;
  const Index strip_, height_;
  std::vector<Index> counted_;  // 0, 1, 2 and so on
  Selection rows_;
  std::vector<Box> boxes_;    // by block column
  std::vector<double> gaps_;  // to those, over the larger of the two diameters
  TileKeeper<E> keeper_;
  Index samples_;
  std::atomic<Index> evaluated_ = 0;
  std::atomic<bool> misscaled_ = false;
};

}  // namespace farsolve::numeric::low_rank
