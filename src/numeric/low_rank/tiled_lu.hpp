#pragma once

#include "numeric/low_rank/panel.hpp"
#include "numeric/low_rank/skeleton/reference.hpp"

namespace farsolve::numeric::low_rank {

// The factors of a tiled matrix, in one process: as many levels of skeleton rounds as the options ask for,
// which may be none, and the tournament LU of what they leave.
template <Scalar T>
class TiledLu {
 public:
  TiledLu(const Tiling& tiling, skeleton::TiledMatrix matrix, const skeleton::Options& options,
          const skeleton::ForEach& for_each);

  const std::vector<skeleton::FinishedLevel>& levels() const { return levels_; }
  // Of the root.
  const Tiling& tiling() const { return *tiling_; }
  const std::vector<Panel>& panels() const { return panels_; }
  // Dense factors have n².
  Index entries() const;

  // y ← op(matrix)⁻¹·y, as well as the factors have it.
  void solve(Op op, View<T> y, const skeleton::ForEach& for_each = skeleton::one_by_one) const {
    solve_from(0, op, y, for_each);
  }

 private:
  void solve_from(std::size_t level, Op op, View<T> y, const skeleton::ForEach& for_each) const;

  std::vector<skeleton::FinishedLevel> levels_;
  std::shared_ptr<const Tiling> tiling_;
  std::vector<Panel> panels_;
};

}  // namespace farsolve::numeric::low_rank
