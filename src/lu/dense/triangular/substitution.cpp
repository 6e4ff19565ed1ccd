#include "lu/dense/triangular/substitution.hpp"

#include "core/validation.hpp"
#include "numeric/kernels/narrow_product.hpp"

namespace farsolve::lu {

using numeric::add_to_rows;
using numeric::gather_rows;
using numeric::Matrix;
using numeric::Op;
using numeric::Scalar;
using numeric::subtract_narrow_product;
using numeric::View;

template <Scalar T>
Patch<T> patch_of(const Shard& shard, TileId tile, const StepRange& stretch) {
  const FactorIndex index(shard);
  const Positions& positions = index.rows_of(tile);
  Positions rows, places;
  for (Index i = 0; i < std::ssize(positions); ++i) {
    if (positions[i] < stretch.first || positions[i] >= stretch.end) continue;
    rows.push_back(positions[i]);
    places.push_back(i);
  }
  return {rows, gather_rows<T>(shard.matrix<T>(shard.tiles.at(tile)), places)};
}

template <Scalar T>
GatheredSlab<T>::GatheredSlab(const Layout& layout, Slab slab, Buffer memory)
    : layout_(layout),
      rows_(slab.rows()),
      columns_(slab.columns),
      elements_(std::move(memory), rows_.size(), columns_.size()) {}

template <Scalar T>
View<T> GatheredSlab<T>::block(Index first_row, Index end_row, Index step) const {
  return elements_.block(first_row - rows_.first, layout_.first_col(step) - columns_.first,
                         end_row - first_row, layout_.width(step));
}

// Patches interleave, so putting each one's rows in place at once would sweep the memory once for each.
template <Scalar T>
void GatheredSlab<T>::add(Index step, const Patch<T>& patch) {
  Positions& rows = arrived_[step];
  const Index top = rows_.first + std::ssize(rows);
  validate(top + patch.values.rows <= rows_.end, "a row is in one patch");
  numeric::copy<T>(patch.values, block(top, top + patch.values.rows, step));
  rows.insert(rows.end(), patch.rows.begin(), patch.rows.end());
}

template <Scalar T>
Growth GatheredSlab<T>::finish(Index step) {
  if (const auto arrived = arrived_.extract(step)) {
    const Positions& rows = arrived.mapped();
    const View<T> columns = block(rows_.first, rows_.end, step);
    validate(std::ssize(rows) == columns.rows, "every row is in a patch");
    std::vector<T> unsorted(columns.rows);
    for (Index j = 0; j < columns.cols; ++j) {
      std::copy_n(columns.column(j), columns.rows, unsorted.begin());
      for (Index i = 0; i < columns.rows; ++i) columns(rows[i] - rows_.first, j) = unsorted[i];
    }
  }
  const View<const T> a11 = block(layout_.first_col(step), layout_.first_col(step + 1), step);
  const auto& lu = pivots_.try_emplace(step, a11).first->second;
  return Growth{.max_u = lu.max_abs_u(), .zero_pivot = lu.singular(), .zero_column = lu.first_zero_pivot()}
      .from_column(layout_.first_col(step));
}

// L has identities on its diagonal, and U has the steps' A11.
template <Scalar T>
void GatheredSlab<T>::solve(Triangle triangle, Op op, View<T> b) const {
  const bool lower = triangle == Triangle::lower, ascending = lower == (op == Op::plain);
  const StepRange& square = columns_;
  const auto part_of_b = [&](Index first, Index end) {
    return b.row_range(first - square.first, end - square.first);
  };
  for (Index turn = 0; turn < square.end_step - square.first_step; ++turn) {
    const Index step = ascending ? square.first_step + turn : square.end_step - 1 - turn;
    const Index first = layout_.first_col(step), end = layout_.first_col(step + 1);
    const Index others_first = lower ? end : square.first, others_end = lower ? square.end : first;
    const View<T> a = block(others_first, others_end, step);
    const View<T> own = part_of_b(first, end), others = part_of_b(others_first, others_end);

    if (op == Op::adjoint) subtract_narrow_product<T>(own, op, a, others);
    if (!lower) pivots_.at(step).solve(op, own);
    if (op == Op::plain) subtract_narrow_product<T>(others, op, a, own);
  }
}

template <Scalar T>
bool GatheredSlab<T>::is_negative() const {
  return std::ranges::count_if(pivots_, [](const auto& step) { return step.second.is_negative(); }) % 2 == 1;
}

template <Scalar T>
Matrix<T> GatheredSlab<T>::partial_sums(const StepRange& rows, Op op, View<const T> x) const {
  const View<T> a = elements_.row_range(rows.first - rows_.first, rows.end - rows_.first);
  const auto sums = Matrix<T>::zeros(op == Op::plain ? a.rows : a.cols, x.cols);
  subtract_narrow_product<T>(sums, op, a, x);
  return sums;
}

template <Scalar T>
Sweep<T>::Sweep(const FactorIndex& index, Triangle triangle, Op op, Index rhs_count)
    : index_(index),
      triangle_(triangle),
      op_(op),
      by_row_(Matrix<T>::zeros(index.shard().layout.n(), rhs_count)),
      by_column_(Matrix<T>::zeros(by_row_.rows, rhs_count)) {}

template <Scalar T>
Positions Sweep<T>::gives(const Slab& slab) const {
  return plain() ? index_.rows_in(slab.columns) : index_.columns_in(slab.columns);
}

template <Scalar T>
Positions Sweep<T>::needs(const Slab& slab) const {
  return plain() ? index_.columns_in(slab.columns) : index_.rows_in(slab.columns);
}

template <Scalar T>
View<T> Sweep<T>::of_columns(const Tile& tile) const {
  const Layout& layout = index_.shard().layout;
  return by_column_.row_range(layout.first_col(tile.id.column), layout.first_col(tile.id.column + 1));
}

template <Scalar T>
Matrix<T> Sweep<T>::partial_sums(const Slab& slab) {
  if (plain()) return gather_rows<T>(by_row_, gives(slab));
  for (const auto& [tile, first, end, positions] : index_.off_diagonal(slab, triangle_)) {
    subtract_narrow_product<T>(of_columns(*tile), op_, index_.shard().matrix<T>(*tile).row_range(first, end),
                               gather_rows<T>(by_row_, positions));
  }
  return gather_rows<T>(by_column_, gives(slab));
}

template <Scalar T>
void Sweep<T>::learn(const Slab& slab, View<const T> needed) {
  add_to_rows<T>(plain() ? by_column_ : by_row_, needs(slab), needed);
  if (!plain()) return;
  for (const auto& [tile, first, end, positions] : index_.off_diagonal(slab, triangle_)) {
    const auto product = Matrix<T>::zeros(end - first, by_row_.cols);
    subtract_narrow_product<T>(product, op_, index_.shard().matrix<T>(*tile).row_range(first, end),
                               of_columns(*tile));
    add_to_rows<T>(by_row_, positions, product);
  }
}

#define INSTANTIATE(T)                                                \
  template Patch<T> patch_of(const Shard&, TileId, const StepRange&); \
  template class GatheredSlab<T>;                                     \
  template class Sweep<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::lu
