#pragma once

#include "numeric/low_rank/cross/survey.hpp"
#include "numeric/low_rank/fine/local_copy.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"
#include "numeric/low_rank/tiled_lu.hpp"
#include "numeric/system/remote_system.hpp"
#include "numeric/transposed_scaling.hpp"

namespace farsolve::numeric::low_rank {

// A computed matrix at hand. Several threads may call `fill` at once.
struct LocalModel {
  Fill fill;
  std::vector<Point> points;
};

template <Entry E>
std::vector<Strip> strips_of(const LocalMatrix<E>& a, const LocalModel& model, const Analysis& analysis,
                             Accuracy accuracy);

// The whole low-rank LU in one process. The workers of a cluster compute the same bits.
template <Entry E, Scalar T = LowPrecision<E>>
class ReferenceLu {
 public:
  // With at most so many levels of skeleton rounds.
  ReferenceLu(LocalMatrix<E> a, Analysis analysis, Accuracy accuracy, Index levels = 0);
  // From the model's tiles. Only refinement reads the rows.
  ReferenceLu(LocalMatrix<E> a, const LocalModel& model, Analysis analysis, Accuracy accuracy,
              Index levels = 0);

  const TiledLu<T>& factors() const { return factors_; }
  const Tiling& tiling() const { return factors_.tiling(); }
  const std::vector<Panel>& panels() const { return factors_.panels(); }
  Index entries() const { return factors_.entries(); }
  Bytes fine_size() const { return copy_.fine_size(); }

  // op(S)⁻¹·B, as well as the factors have it.
  Matrix<E> solve(Op op, View<const E> b) const;
  // For find_answer(). This must outlive it.
  RemoteSystem<E> as_system() const;

 private:
  const LocalMatrix<E> a_;
  const Analysis analysis_;
  LocalCopy<E> copy_;
  const TiledLu<T> factors_;
};

template <Entry E>
Analysis analyse(const LocalMatrix<E>& a, Index width);
template <Entry E>
void lift(const LocalMatrix<E>& a, Analysis& analysis);
// In the scales of the transpose's equations.
template <Entry E>
Analysis analyse(const LocalMatrix<E>& a, Index width, const TransposedScaling& scaling);
// With no pass. Nothing, if the points are of no use.
template <Entry E>
std::optional<Analysis> analyse(const LocalModel& model, Index width);

}  // namespace farsolve::numeric::low_rank
