#include "numeric/low_rank/tile.hpp"

namespace farsolve::numeric::low_rank {
namespace {

template <Scalar T>
void subtract(View<T> c, In<T> a, In<T> b) {
  subtract_product<T>(c, Multiplication::full, a, b);
}

template <Scalar T>
void negate(const Matrix<T>& a) {
  for (auto& number : a.buffer().template as<RealOf<T>>()) number = -number;
}

template <Scalar T>
void set_to_minus_product(View<T> c, In<T> a, In<T> b) {
  for (Index j = 0; j < c.cols; ++j) std::fill_n(c.column(j), c.rows, T{});
  subtract<T>(c, a, b);
}

template <Scalar T>
Index rank_of(const Update<T>& update) {
  const auto& [l, u] = update;
  return l.is_dense() ? u.rank() : u.is_dense() ? l.rank() : std::min(l.rank(), u.rank());
}

// left·right = −L·U, with the lesser of the two ranks. At most one of L and U is dense.
template <Scalar T>
void write_factors(const Update<T>& update, View<T> left, View<T> right) {
  const auto& [l, u] = update;
  if (u.is_dense() || (!l.is_dense() && l.rank() <= u.rank())) {
    copy<T>(*l.left, left);
    set_to_minus_product<T>(right, u.is_dense() ? l.right : product<T>(l.right, *u.left), u.right);
  } else {
    set_to_minus_product<T>(left, l.row_factor(), l.is_dense() ? *u.left : product<T>(l.right, *u.left));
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
  for (const Update<T>& update : updates) {
    if (is_dense(update) || rank_of(update) == 0) continue;
    const Index first = std::exchange(done, done + rank_of(update));
    write_factors<T>(update, left.col_range(first, done), right.row_range(first, done));
  }
  return {left, right};
}

}  // namespace

template <Scalar T>
Matrix<T> product(View<const T> a, View<const T> b) {
  const Matrix<T> c(a.rows, b.cols);
  set_to_minus_product<T>(c, a, b);
  negate(c);
  return c;
}

template <Scalar T>
Matrix<T> adjoint(View<const T> a) {
  const Matrix<T> result = transposed(a);
  if constexpr (!std::floating_point<T>) {
    for (T& entry : result.buffer().template as<T>()) entry = std::conj(entry);
  }
  return result;
}

template <Scalar T>
Matrix<T> expand(const Tile<T>& tile) {
  return tile.is_dense() ? tile.right : product<T>(*tile.left, tile.right);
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
  negate(*terms.left);
  subtract<T>(sum, *terms.left, terms.right);
  for (const Update<T>& update : updates) {
    if (is_dense(update)) subtract<T>(sum, update.lower.right, update.upper.right);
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

#define INSTANTIATE_PRODUCTS(T)                                \
  template Matrix<T> product<T>(View<const T>, View<const T>); \
  template Matrix<T> adjoint<T>(View<const T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE_PRODUCTS)

#define INSTANTIATE(T)                                                     \
  template Matrix<T> expand<T>(const Tile<T>&);                            \
  template Tile<T> select_rows<T>(const Tile<T>&, std::span<const Index>); \
  template void zero_rows<T>(const Tile<T>&, std::span<const Index>);      \
  template Tile<T> updated<T>(const Tile<T>&, std::span<const Update<T>>); \
  template Tile<T> replace_rows<T>(const Tile<T>&, std::span<const Index>, View<const T>);
FARSOLVE_FOR_EACH_SINGLE(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
