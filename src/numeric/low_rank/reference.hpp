#pragma once

#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"
#include "numeric/low_rank/tiled_lu.hpp"
#include "numeric/refinement/remote_system.hpp"
#include "numeric/transposed_scaling.hpp"

namespace farsolve::numeric::low_rank {

// A matrix at hand. A benchmark makes the rows whenever they are needed, to try orders that no memory holds.
template <Entry E>
struct LocalMatrix {
  using Use = std::function<void(RowBlock<E>)>;
  using Work = std::function<void(Index)>;

  // In memory, which must outlive it, and for one thread.
  static LocalMatrix of(RowBlock<E> a);

  Index n;
  std::function<void(Index first_row, Index rows, const Use&)> with_rows;
  // For each number below `count`, in any order or side by side.
  std::function<void(Index count, const Work&)> for_each;
};

// The whole low-rank LU in one process. The workers of a cluster compute the same bits.
template <Entry E>
class ReferenceLu {
 public:
  using T = LowPrecision<E>;

  // With at most so many levels of skeleton rounds.
  ReferenceLu(LocalMatrix<E> a, Analysis analysis, Accuracy accuracy, Index levels = 0);

  const TiledLu<T>& factors() const { return factors_; }
  const Tiling& tiling() const { return factors_.tiling(); }
  const std::vector<Panel>& panels() const { return factors_.panels(); }
  Index entries() const { return factors_.entries(); }

  // op(S)⁻¹·B, as well as the factors have it.
  Matrix<E> solve(Op op, View<const E> b) const;
  // For find_answer(). This must outlive it.
  RemoteSystem<E> as_system() const;

 private:
  const LocalMatrix<E> a_;
  const Analysis analysis_;
  const TiledLu<T> factors_;
};

template <Entry E>
Analysis analyse(const LocalMatrix<E>& a, Index width);
// In the scales of the transpose's equations.
template <Entry E>
Analysis analyse(const LocalMatrix<E>& a, Index width, const TransposedScaling& scaling);

// The tiles of A, by block column and then by strip.
template <Entry E>
std::vector<std::vector<PackedTiles>> compress_all(const LocalMatrix<E>& a, const Analysis& analysis,
                                                   Accuracy accuracy);

}  // namespace farsolve::numeric::low_rank
