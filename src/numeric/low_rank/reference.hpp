#pragma once

#include "numeric/low_rank/analysis.hpp"
#include "numeric/low_rank/compression.hpp"
#include "numeric/low_rank/panel.hpp"
#include "numeric/remote_system.hpp"

namespace farsolve::numeric::low_rank {

// The whole low-rank LU in one thread. The workers of a cluster compute the same bits.
template <Entry E>
class ReferenceLu {
 public:
  using T = LowPrecision<E>;

  // `a` must outlive it.
  ReferenceLu(RowBlock<E> a, Analysis analysis, Accuracy accuracy);

  const Tiling& tiling() const { return *tiling_; }
  const std::vector<Panel>& panels() const { return panels_; }
  // Dense factors have n².
  Index entries() const;

  // op(S)⁻¹·B, as well as the factors have it.
  Matrix<E> solve(Op op, View<const E> b) const;
  // For find_answer(). This must outlive it.
  RemoteSystem<E> as_system() const;

 private:
  const RowBlock<E> a_;
  const Analysis analysis_;
  const std::shared_ptr<const Tiling> tiling_;
  std::vector<Panel> panels_;
};

template <Entry E>
Analysis analyse(RowBlock<E> a, Index width);

// The tiles of A, by block column and then by strip.
template <Entry E>
std::vector<std::vector<PackedTiles>> compress_all(RowBlock<E> a, const Analysis& analysis,
                                                   Accuracy accuracy);

}  // namespace farsolve::numeric::low_rank
