#include "numeric/verdict/local_system.hpp"

#include <memory>
#include <numeric>

#include "numeric/system/doubled_products.hpp"

namespace farsolve::numeric {

template <Scalar T>
Matrix<T> scaled_matrix(const Scaling& scaling, RowBlock<EntryOf<T>> a) {
  std::vector<Index> columns(a.n);
  std::iota(columns.begin(), columns.end(), 0);
  Matrix<T> s(a.n, a.n);
  scaled_columns<T>(scaling, 0, a, columns, s);
  return s;
}

template <Entry E>
Scaling scaling_of(RowBlock<E> a, RowNorm row_norm) {
  Equilibration equilibration(a.n, row_norm);
  equilibration.add(0, a);
  return equilibration.scaling();
}

template <Entry E>
RemoteSystem<E> local_system(RowBlock<E> a, const Scaling& scaling, double factor_roundoff,
                             std::function<Matrix<E>(Op, View<const E>)> solve) {
  const auto multiply = [scaling, a](View<const E> x, Summation summation) {
    const auto products = Products<E>::zeros(a.n, x.cols, summation);
    multiply_rows_into<E>(scaling, {0, a}, x, products, 0);
    return products;
  };
  return {scaling, factor_roundoff, solve, multiply};
}

template <Scalar T>
RemoteSystem<EntryOf<T>> local_system(RowBlock<EntryOf<T>> a, Index d, const RowDistribution& distribution,
                                      Multiplication how) {
  using E = EntryOf<T>;
  const Scaling scaling = scaling_of(a);
  const auto lu = std::make_shared<ReferenceLu<T>>(scaled_matrix<T>(scaling, a), d, distribution, how);
  return local_system<E>(a, scaling, std::numeric_limits<RealOf<T>>::epsilon() / 2,
                         [lu](Op op, View<const E> b) {
                           const Matrix<T> x = converted<T, E>(b);
                           lu->solve(op, x);
                           return converted<E, T>(x);
                         });
}

#define INSTANTIATE_FOR_ENTRY(E)                                                \
  template Scaling scaling_of(RowBlock<E>, RowNorm);                            \
  template RemoteSystem<E> local_system<E>(RowBlock<E>, const Scaling&, double, \
                                           std::function<Matrix<E>(Op, View<const E>)>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE_FOR_ENTRY)

#define INSTANTIATE(T)                                                                                   \
  template Matrix<T> scaled_matrix(const Scaling&, RowBlock<EntryOf<T>>);                                \
  template RemoteSystem<EntryOf<T>> local_system<T>(RowBlock<EntryOf<T>>, Index, const RowDistribution&, \
                                                    Multiplication);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
