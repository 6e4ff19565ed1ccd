#include "numeric/low_rank/compression/tile.hpp"

namespace farsolve::numeric::low_rank {
namespace {

template <Scalar T>
Index rank_of(const Update<T>& update) {
  const auto& [l, u] = update;
  return l.is_dense() ? u.rank() : u.is_dense() ? l.rank() : std::min(l.rank(), u.rank());
}

// left·right = −L·U, with the lesser of the two ranks. At most one of L and U is dense.
template <Scalar T>
void write_factors(const Update<T>& update, View<T> left, View<T> right, Matrix<T>& scratch) {
  const auto& [l, u] = update;
  View<const T> core = u.is_dense() ? l.right : *u.left;
  if (!l.is_dense() && !u.is_dense()) {
    if (scratch.rows < l.rank() * u.rank()) scratch = Matrix<T>(4 * l.rank() * u.rank(), 1);
    const View<T> inner{scratch.data, l.rank(), u.rank(), l.rank()};
    multiply<T>(inner, Accumulation::set, l.right, *u.left);
    core = inner;
  }
  if (u.is_dense() || (!l.is_dense() && l.rank() <= u.rank())) {
    copy<T>(*l.left, left);
    multiply<T>(right, Accumulation::set_negated, core, u.right);
  } else {
    multiply<T>(left, Accumulation::set_negated, l.row_factor(), core);
    copy<T>(u.right, right);
  }
}

template <Scalar T>
bool is_dense(const Update<T>& update) {
  return update.lower.is_dense() && update.upper.is_dense();
}

// The terms that have a low-rank form, side by side: A, unless it is dense, and each −L·U.
template <Scalar T>
Tile<T> low_rank_terms(const Tile<T>& a, std::span<const Update<T>> updates) {
  Index done = a.is_dense() ? 0 : a.rank(), rank = done;
  for (const Update<T>& update : updates) rank += is_dense(update) ? 0 : rank_of(update);
  const Matrix<T> left(a.rows(), rank), right(rank, a.cols());
  if (!a.is_dense()) {
    copy<T>(*a.left, left.col_range(0, done));
    copy<T>(a.right, right.row_range(0, done));
  }
  Matrix<T> scratch;
  for (const Update<T>& update : updates) {
    if (is_dense(update) || rank_of(update) == 0) continue;
    const Index first = std::exchange(done, done + rank_of(update));
    write_factors<T>(update, left.col_range(first, done), right.row_range(first, done), scratch);
  }
  return {left, right};
}

}  // namespace

template <Scalar T>
Matrix<T> expand(const Tile<T>& tile) {
  return tile.is_dense() ? tile.right : product<T>(*tile.left, tile.right);
}

template <Scalar T>
Tile<T> transposed(const Tile<T>& tile) {
  if (tile.is_dense()) return {{}, transpose_of<T>(tile.right)};
  return {transpose_of<T>(tile.right), transpose_of<T>(*tile.left)};
}

template <Scalar T>
Tile<T> select_rows(const Tile<T>& tile, std::span<const Index> rows) {
  const Matrix<T> selected = gather_rows<T>(tile.row_factor(), rows);
  return tile.is_dense() ? Tile<T>{{}, selected} : Tile<T>{selected, tile.right};
}

template <Scalar T>
void zero_rows(const Tile<T>& tile, std::span<const Index> rows) {
  const Matrix<T>& factor = tile.row_factor();
  for (Index j = 0; j < factor.cols; ++j) {
    for (const Index i : rows) factor(i, j) = 0;
  }
}

template <Scalar T>
Tile<T> updated(const Tile<T>& a, std::span<const Update<T>> updates) {
  const Tile<T> terms = low_rank_terms(a, updates);
  const bool has_dense_term = a.is_dense() || std::ranges::any_of(updates, is_dense<T>);
  if (!has_dense_term && terms.entries() <= a.rows() * a.cols()) return terms;

  const Matrix<T> sum = a.is_dense() ? Matrix<T>::copy_of(a.right) : Matrix<T>::zeros(a.rows(), a.cols());
  for (auto& number : terms.left->buffer().template as<RealOf<T>>()) number = -number;
  multiply<T>(sum, Accumulation::subtract, *terms.left, terms.right);
  for (const Update<T>& update : updates) {
    if (is_dense(update)) multiply<T>(sum, Accumulation::subtract, update.lower.right, update.upper.right);
  }
  return {{}, sum};
}

template <Scalar T>
Tile<T> replace_rows(const Tile<T>& tile, std::span<const Index> rows, View<const T> values) {
  if (rows.empty()) return tile;
  const Index rank = tile.rank() + values.rows;
  if (tile.is_dense() || rank * (tile.rows() + tile.cols()) > tile.rows() * tile.cols()) {
    const Tile<T> dense{{}, expand(tile)};
    zero_rows(dense, rows);
    add_to_rows<T>(dense.right, rows, values);
    return dense;
  }
  const Tile<T> wider{Matrix<T>::zeros(tile.rows(), rank), Matrix<T>(rank, tile.cols())};
  copy<T>(*tile.left, wider.left->col_range(0, tile.rank()));
  copy<T>(tile.right, wider.right.row_range(0, tile.rank()));
  copy<T>(values, wider.right.row_range(tile.rank(), rank));
  zero_rows(wider, rows);
  for (Index i = 0; i < values.rows; ++i) (*wider.left)(rows[i], tile.rank() + i) = 1;
  return wider;
}

#define INSTANTIATE(T)                                                     \
  template Matrix<T> expand<T>(const Tile<T>&);                            \
  template Tile<T> transposed<T>(const Tile<T>&);                          \
  template Tile<T> select_rows<T>(const Tile<T>&, std::span<const Index>); \
  template void zero_rows<T>(const Tile<T>&, std::span<const Index>);      \
  template Tile<T> updated<T>(const Tile<T>&, std::span<const Update<T>>); \
  template Tile<T> replace_rows<T>(const Tile<T>&, std::span<const Index>, View<const T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
