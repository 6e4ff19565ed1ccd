#include "lu/skeleton/sweeps.hpp"

namespace farsolve::lu::skeleton {

using numeric::In;
using numeric::Matrix;
using numeric::Scalar;
using numeric::View;
using numeric::low_rank::skeleton::Part;

Footprint Footprint::of(const Level& level, const GroupFactors& factors) {
  Footprint footprint{level.starts[factors.group()], level.starts[factors.group() + 1]};
  for (const Part& part : factors.halo()) {
    for (const Index row : part.rows) footprint.halo.push_back(std::int32_t(level.starts[part.group] + row));
  }
  return footprint;
}

Footprint Footprint::decode(const Level& level, Index group, const Buffer& bytes) {
  Footprint footprint{level.starts[group], level.starts[group + 1],
                      values_in<std::int32_t>(bytes, bytes.size() / Bytes(sizeof(std::int32_t)))};
  validate(all_below(footprint.halo, level.starts.back()), "a halo is in the matrix");
  return footprint;
}

Index rows_in(std::span<const Footprint* const> groups, bool with_halo) {
  Index rows = 0;
  for (const Footprint* group : groups) rows += group->rows(with_halo);
  return rows;
}

template <Scalar T>
Matrix<T> rows_to_send(std::span<const Footprint* const> groups, Sweep sweep, In<T> y) {
  const Matrix<T> sent(rows_in(groups, sends_halo(sweep)), y.cols);
  for (Index j = 0; j < y.cols; ++j) {
    T* to = sent.column(j);
    for (const Footprint* group : groups) {
      to = std::copy(y.column(j) + group->first, y.column(j) + group->end, to);
      if (sends_halo(sweep))
        to = std::ranges::transform(group->halo, to, [&](Index row) { return y(row, j); }).out;
    }
  }
  return sent;
}

template <Scalar T>
void take_back(std::span<const Footprint* const> groups, Sweep sweep, const Buffer& rows, View<T> y) {
  const Matrix<T> back(rows, rows_in(groups, !sends_halo(sweep)), y.cols);
  for (Index j = 0; j < y.cols; ++j) {
    const T* from = back.column(j);
    for (const Footprint* group : groups) {
      std::copy_n(from, group->rows(false), y.column(j) + group->first);
      from += group->rows(false);
      if (sends_halo(sweep)) continue;
      for (const Index row : group->halo) y(row, j) += *from++;
    }
  }
}

template <Scalar T>
void sweep_group(const GroupFactors& factors, numeric::Op op, Sweep sweep, In<T> sent, View<T> back) {
  Index row = std::min(sent.rows, back.rows);
  const View<T> own = back.row_range(0, row);
  numeric::copy<T>(sent.row_range(0, row), own);
  if (sweep == Sweep::forward) {
    for (const Matrix<T>& change : factors.forward<T>(op, own)) {
      numeric::copy<T>(change, back.row_range(row, row + change.rows));
      row += change.rows;
    }
    return;
  }
  std::vector<Matrix<T>> of_halo;
  for (const Part& part : factors.halo()) {
    of_halo.push_back(Matrix<T>::copy_of(sent.row_range(row, row + part.size())));
    row += part.size();
  }
  factors.backward<T>(op, own, of_halo);
}

#define INSTANTIATE(T)                                                                          \
  template Matrix<T> rows_to_send<T>(std::span<const Footprint* const>, Sweep, In<T>);          \
  template void take_back<T>(std::span<const Footprint* const>, Sweep, const Buffer&, View<T>); \
  template void sweep_group<T>(const GroupFactors&, numeric::Op, Sweep, In<T>, View<T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::lu::skeleton
