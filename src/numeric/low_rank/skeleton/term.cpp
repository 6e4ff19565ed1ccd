#include "numeric/low_rank/skeleton/term.hpp"

#include <numeric>

#include "core/vectorize.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// The places, in two ascending lists, of the numbers that both have.
struct Common {
  Common(std::span<const Index> own, std::span<const Index> wanted) {
    for (Index i = 0, j = 0; i < std::ssize(own) && j < std::ssize(wanted);) {
      const Index a = own[i], b = wanted[j];
      if (a == b) from.push_back(i), to.push_back(j);
      i += a <= b, j += b <= a;
    }
  }

  std::vector<Index> from, to;
};

template <class Real>
FARSOLVE_VECTORIZED void add(const Real* __restrict from, Real* __restrict to, Index count) {
  for (Index i = 0; i < count; ++i) to[i] += from[i];
}

}  // namespace

std::span<const Index> first_indices(Index count) {
  static const std::vector<Index> all = [] {
    std::vector<Index> indices(kWidestTile);
    std::iota(indices.begin(), indices.end(), 0);
    return indices;
  }();
  require(count <= kWidestTile, "a group is no wider than a tile");
  return std::span(all).first(count);
}

std::vector<Index> complement_of(std::span<const Index> indices, Index count) {
  std::vector<Index> others;
  std::ranges::set_difference(first_indices(count), indices, std::back_inserter(others));
  return others;
}

template <Scalar T>
Matrix<T> gather_columns(View<const T> from, std::span<const Index> columns) {
  const Matrix<T> result(from.rows, std::ssize(columns));
  for (Index j = 0; j < result.cols; ++j) std::copy_n(from.column(columns[j]), from.rows, result.column(j));
  return result;
}

template <Scalar T>
void Term<T>::add_to(View<T> block, std::span<const Index> wanted_rows,
                     std::span<const Index> wanted_columns) const {
  const Common i(rows, wanted_rows), j(columns, wanted_columns);
  if (i.to.empty() || j.to.empty() || tile.rank() == 0) return;
  Tile<T> cut{tile.left, gather_columns<T>(tile.right, j.from)};
  if (i.from.size() < rows.size()) cut = select_rows(cut, i.from);
  const Matrix<T> values = expand(cut);
  for (Index k = 0; k < values.cols; ++k) {
    if (values.rows == block.rows) {
      add(as_reals<T>(values).column(k), as_reals(block).column(j.to[k]), values.rows * kRealsIn<T>);
    } else {
      add_to_rows<T>(block.col_range(j.to[k], j.to[k] + 1), i.to, values.col_range(k, k + 1));
    }
  }
}

template <Scalar T>
Tile<T> sum_of(std::span<const Term<T>> terms, Index rows, const Part& part) {
  std::vector<const Term<T>*> chosen;
  Index rank = 0;
  for (const Term<T>& term : terms) {
    if (term.group == part.group) chosen.push_back(&term), rank += term.tile.rank();
  }
  if (rank * (rows + part.size()) >= rows * part.size()) {
    const auto sum = Matrix<T>::zeros(rows, part.size());
    for (const Term<T>* term : chosen) term->add_to(sum, first_indices(rows), part.rows);
    return {{}, sum};
  }
  const Tile<T> sum{Matrix<T>::zeros(rows, rank), Matrix<T>::zeros(rank, part.size())};
  for (Index first = 0; const Term<T>* term : chosen) {
    const Tile<T>& tile = term->tile;
    const View<T> left = sum.left->col_range(first, first + tile.rank());
    if (!tile.is_dense()) add_to_rows<T>(left, term->rows, *tile.left);
    for (Index i = 0; tile.is_dense() && i < tile.rank(); ++i) left(term->rows[i], i) = 1;
    const Common j(term->columns, part.rows);
    for (std::size_t k = 0; k < j.to.size(); ++k)
      std::copy_n(tile.right.column(j.from[k]), tile.rank(), &sum.right(first, j.to[k]));
    first += tile.rank();
  }
  return sum;
}

#define INSTANTIATE(T)                                                      \
  template struct Term<T>;                                                  \
  template Tile<T> sum_of<T>(std::span<const Term<T>>, Index, const Part&); \
  template Matrix<T> gather_columns<T>(View<const T>, std::span<const Index>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
