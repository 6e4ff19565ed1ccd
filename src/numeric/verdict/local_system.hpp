#pragma once

#include "numeric/lu/reference.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::numeric {

template <class To, class From>
Matrix<To> converted(View<const From> a) {
  Matrix<To> result(a.rows, a.cols);
  for (Index j = 0; j < a.cols; ++j) std::copy_n(a.column(j), a.rows, result.column(j));
  return result;
}

// The whole of S = R·A·C in one matrix.
template <Scalar T>
Matrix<T> scaled_matrix(const Scaling& scaling, RowBlock<EntryOf<T>> a);

template <Entry E>
Scaling scaling_of(RowBlock<E> a, RowNorm row_norm = RowNorm::largest);

// A system that lies in this process's memory. `a` must outlive it.
template <Entry E>
RemoteSystem<E> local_system(RowBlock<E> a, const Scaling& scaling, double factor_roundoff,
                             std::function<Matrix<E>(Op, View<const E>)> solve);

// The same, factored in precision T by the dense reference LU.
template <Scalar T>
RemoteSystem<EntryOf<T>> local_system(RowBlock<EntryOf<T>> a, Index d, const RowDistribution& distribution,
                                      Multiplication how = Multiplication::full);

}  // namespace farsolve::numeric
